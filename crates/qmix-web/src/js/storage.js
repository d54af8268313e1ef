// The outbox and the newest directory, in IndexedDB.
//
// Each entry names the worker that owns it, and a new worker takes over all of them. A write checks the owner in the
// same transaction. So a tab that wakes from a suspension cannot store, and therefore cannot post, a second packet for
// a tip. A lock would do that too, but a suspended tab would keep it.

const STORE_NAME = "records";
const DIRECTORY_KEY = "directory";
/** The start of an interrupted download of the directory. */
const PREFIX_KEY = "prefix";

/** @template T @param {IDBRequest<T>} request @returns {Promise<T>} */
const awaitRequest = (request) => new Promise((resolve, reject) => {
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

export class Storage {
  #owner = crypto.getRandomValues(new Uint32Array(4)).join();
  /** @type {Set<string>} The entries that this worker has stored or claimed, and not removed. */
  #ownedNames = new Set();
  /** @type {Promise<unknown>} */
  #lastTransaction = Promise.resolve();
  #databaseName;
  #handleTakeover;

  /** @param {string} databaseName @param {() => void} handleTakeover Is called if an entry has another owner, or is gone. */
  constructor(databaseName, handleTakeover) {
    [this.#databaseName, this.#handleTakeover] = [databaseName, handleTakeover];
  }

  /** Returns a JSON object with each entry's text by its name. */
  claimEntries() {
    return this.#runTransaction(async (store) => {
      const entries = (await awaitRequest(store.getAll())).filter(({ name }) => ![DIRECTORY_KEY, PREFIX_KEY].includes(name));
      for (const entry of entries) store.put({ ...entry, owner: this.#owner });
      this.#ownedNames = new Set(entries.map(({ name }) => name));
      return JSON.stringify(Object.fromEntries(entries.map(({ name, text }) => [name, text])));
    });
  }

  /** Removes the entry without a `text`. @param {string} name @param {string} [text] */
  async writeEntry(name, text) {
    await this.#runTransaction(async (store) => {
      const entry = await awaitRequest(store.get(name));
      if (entry ? entry.owner !== this.#owner : this.#ownedNames.has(name)) {
        this.#handleTakeover();
        throw new Error("another tab has taken over");
      }
      if (text === undefined) store.delete(name);
      else store.put({ name, text, owner: this.#owner });
      store.transaction.addEventListener("complete", () => (text === undefined ? this.#ownedNames.delete(name) : this.#ownedNames.add(name)));
    });
  }

  /** @returns {Promise<Uint8Array | undefined>} */
  readDirectory() {
    return this.#runTransaction(async (store) => (await awaitRequest(store.get(DIRECTORY_KEY)))?.file);
  }

  /** Keeps a later version that another tab has written. @param {bigint} version @param {Uint8Array} file */
  writeDirectory(version, file) {
    return this.#runTransaction(async (store) => {
      const stored = await awaitRequest(store.get(DIRECTORY_KEY));
      if (!(stored?.version >= version)) store.put({ name: DIRECTORY_KEY, version, file });
    });
  }

  /** @returns {Promise<Uint8Array | undefined>} */
  readPrefix() {
    return this.#runTransaction(async (store) => (await awaitRequest(store.get(PREFIX_KEY)))?.file);
  }

  /** Returns at once, and ignores a failure, which only makes a download longer. @param {Uint8Array} file */
  writePrefix(file) {
    this.#runTransaction(async (store) => (file.length > 0 ? store.put({ name: PREFIX_KEY, file }) : store.delete(PREFIX_KEY))).catch(() => null);
  }

  /**
   * Runs `operation` after all earlier ones, and returns its result once that is durable. Each has its own connection,
   * since a phone may close those of a suspended tab.
   * @template T @param {(store: IDBObjectStore) => Promise<T>} operation @returns {Promise<T>}
   */
  #runTransaction(operation) {
    const result = this.#lastTransaction.then(async () => {
      const request = indexedDB.open(this.#databaseName, 1);
      request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME, { keyPath: "name" });
      const database = await awaitRequest(request);
      const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
      database.close();
      const commit = new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error ?? new Error("the transaction was aborted"));
      });
      return (await Promise.all([operation(transaction.objectStore(STORE_NAME)), commit]))[0];
    });
    this.#lastTransaction = result.catch(() => null);
    return result;
  }
}
