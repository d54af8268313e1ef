// Compiles the browser's core, and writes it and its scripts to dist/. The next build of qmix embeds them.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import process from "node:process";
import { build } from "esbuild";

const ROOT = path.join(import.meta.dirname, "../..");
const TARGET = "wasm32-unknown-unknown";
const BUILD_DIRECTORY = "target/web";
/** A module of the page is in the first of these that has its name. */
const PAGE_DIRECTORIES = ["crates/qmix-web/src/page", "crates/qmix-source/src/page", "crates/qmix-ui/src/web"].map((name) => path.join(ROOT, name));

const findPageFile = (name) => PAGE_DIRECTORIES.map((directory) => path.join(directory, name)).find((file) => fs.existsSync(file));
const readPageFile = (name) => fs.readFileSync(findPageFile(name), "utf8");

function compileCore() {
  const runCargo = (command, options, env) =>
    execFileSync("cargo", [command, "--locked", "--target-dir", BUILD_DIRECTORY, ...options], { stdio: "inherit", env: { ...process.env, ...env } });
  const metadata = execFileSync("cargo", ["metadata", "--locked", "--format-version=1", `--filter-platform=${TARGET}`], { maxBuffer: 1 << 28 });
  // Panic messages have the paths of source files, which differ between machines and registries.
  const registries = new Set(JSON.parse(metadata).packages.filter(({ source }) => source).map(({ manifest_path }) => path.join(manifest_path, "../..")));
  runCargo("rustc", ["-p", "qmix-web", "--crate-type", "cdylib", "--profile", "web", "--target", TARGET], {
    CARGO_ENCODED_RUSTFLAGS: [...registries].map((registry) => `--remap-path-prefix=${registry}=registry`).join("\x1f"),
    // Cargo runs the C compiler in another directory, and ROOT may contain spaces.
    CC_SHELL_ESCAPED_FLAGS: "1",
    CFLAGS_wasm32_unknown_unknown: `-include ${JSON.stringify(path.join(import.meta.dirname, "blst_inline.h"))}`,
  });
  const wasmFile = `${BUILD_DIRECTORY}/${TARGET}/web/qmix_web.wasm`;
  runCargo("run", ["-p", "qmix-web-bindings", "--features", "generator", "--profile", "generator", wasmFile, BUILD_DIRECTORY]);
  return fs.readFileSync(`${BUILD_DIRECTORY}/core_bg.wasm`);
}

async function bundleScript(entryPoint, options) {
  const { outputFiles } = await build({ entryPoints: [entryPoint], absWorkingDir: ROOT, bundle: true, write: false, format: "esm", ...options });
  return outputFiles[0].text;
}

function replaceText(text, pattern, replacement) {
  if (!pattern.test(text)) throw new Error(`index.html has no match of ${pattern}`);
  return text.replace(pattern, () => replacement);
}

/** Returns the local page's HTML with everything inline. The qmix command fills in the two placeholders. */
function buildHtml() {
  const style = readPageFile("style.css") + readPageFile("page.css") + readPageFile("edition.css");
  const policy = [
    "default-src 'none'", `style-src 'sha256-${createHash("sha256").update(style).digest("base64")}'`, "img-src data:", "worker-src blob:",
    "base-uri 'none'", "form-action 'none'", "require-trusted-types-for 'script'", "trusted-types qmix", "{{POLICY}}",
  ];
  const head = `<meta http-equiv="Content-Security-Policy" content="${policy.join("; ")}">\n  <meta name="referrer" content="no-referrer">\n  <title>`;
  return [
    [/<title>/, head],
    [/<link rel="stylesheet"[^]*<\/script>/, `<style>${style}</style>`],
    [/icon\.svg/g, `data:image/svg+xml;base64,${btoa(readPageFile("icon.svg"))}`],
    [/<noscript[^]*<\/noscript>/, readPageFile("noscript.html").trim()],
    // Without JavaScript, that hides the form for good.
    [/<body>/, '<body class="starting">'],
    [/<div><button id="quit".*/, ""],
    // At the end, so that the browser shows the page while the script still downloads.
    [/<\/body>/, '<script type="module">{{SCRIPT}}</script>\n</body>'],
  ].reduce((html, [pattern, replacement]) => replaceText(html, pattern, replacement), readPageFile("index.html"));
}

process.chdir(ROOT);
const core = compileCore();
const workerScript = await bundleScript("crates/qmix-web/src/js/worker.js", { format: "iife", alias: { "qmix-core": `./${BUILD_DIRECTORY}/core.js` }, minify: true });
const define = { QMIX_WORKER_SCRIPT: JSON.stringify(workerScript) };
const resolvePageModule = ({ path: name, resolveDir }) => (PAGE_DIRECTORIES.includes(resolveDir) ? { path: findPageFile(name) } : null);
const plugins = [{ name: "page", setup: (bundler) => bundler.onResolve({ filter: /^\.\// }, resolvePageModule) }];
const outputs = {
  "core.wasm": core,
  "page.html": buildHtml(),
  "page.js": await bundleScript(findPageFile("page.js"), { define, plugins }),
  "module.js": await bundleScript("crates/qmix-web/src/js/module.js", { define }),
};
for (const [name, content] of Object.entries(outputs)) fs.writeFileSync(`crates/qmix-web/dist/${name}`, content);
