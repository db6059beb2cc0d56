// The browser's storage, which can be full or blocked. A value that it refuses lasts until a reload.

export class Store {
  #storageName;
  #unstoredValues = new Map();
  keyPrefix = "";

  constructor(storageName) {
    this.#storageName = storageName;
  }

  // Returns a string, or null.
  readItem(key) {
    if (this.#unstoredValues.has(key)) return this.#unstoredValues.get(key);
    try {
      return window[this.#storageName].getItem(this.keyPrefix + key);
    } catch {
      return null;
    }
  }

  // A `value` of null removes the item. Returns whether the change outlasts a reload.
  writeItem(key, value) {
    try {
      if (value === null) window[this.#storageName].removeItem(this.keyPrefix + key);
      else window[this.#storageName].setItem(this.keyPrefix + key, value);
    } catch {
      this.#unstoredValues.set(key, value);
      return false;
    }
    this.#unstoredValues.delete(key);
    return true;
  }

  // Returns the [key, value] pairs with the prefix.
  listItems() {
    const keys = new Set(this.#unstoredValues.keys());
    try {
      for (const key of Object.keys(window[this.#storageName])) {
        if (key.startsWith(this.keyPrefix)) keys.add(key.slice(this.keyPrefix.length));
      }
    } catch {
      // A blocked storage has no items.
    }
    return [...keys].map((key) => [key, this.readItem(key)]).filter(([, value]) => value !== null);
  }

  readList(key) {
    return JSON.parse(this.readItem(key) ?? "[]");
  }

  writeList(key, items) {
    return this.writeItem(key, JSON.stringify(items));
  }
}

// These hold the items of one user, whom session.js selects before any view opens.
export const tabStore = new Store("sessionStorage");
export const sharedStore = new Store("localStorage");
