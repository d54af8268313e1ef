import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["target", ".venv", "crates/qmix-web/dist"] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: { eqeqeq: "error", "no-var": "error", "prefer-const": "error" },
  },
  { files: ["crates/qmix-web/src/js/*"], languageOptions: { globals: { QMIX_ASSETS: "readonly", QMIX_WORKER_SCRIPT: "readonly" } } },
];
