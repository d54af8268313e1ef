/** The qmix command prepends it to a bundle. `core` and `directory` are gzip in base 85. */
declare const QMIX_ASSETS: { core: string; directory: string; authorities: { network: string }; bridge_urls: string[] };
/** build.js inserts the bundle of worker.js. */
declare const QMIX_WORKER_SCRIPT: string;
declare var trustedTypes: { createPolicy(name: string, rules: object): { createScriptURL(url: string): string } } | undefined;

/** The exports of the Rust code. */
declare module "qmix-core" {
  export default function initializeCore(options: { module_or_path: WebAssembly.Module }): Promise<unknown>;
  export function runComputation(input: Uint8Array): Uint8Array;
  export class Source {
    static open(authorities: string, directory: Uint8Array, bridgeUrls: string[], isOnion: boolean, storage: object): Promise<Source>;
    handleRequest(method: string, path: string, body: string): Promise<string>;
  }
}
