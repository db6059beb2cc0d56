// The browser's storage, which can be full or blocked. A value that it refuses lasts until a reload.

class Store {
  #storageName;
  #unstoredValues = new Map();

  constructor(storageName) {
    this.#storageName = storageName;
  }

  // Returns a string, or null.
  readItem(key) {
    if (this.#unstoredValues.has(key)) return this.#unstoredValues.get(key);
    try {
      return window[this.#storageName].getItem(key);
    } catch {
      return null;
    }
  }

  // A `value` of null removes the item. Returns whether the change outlasts a reload.
  writeItem(key, value) {
    try {
      if (value === null) window[this.#storageName].removeItem(key);
      else window[this.#storageName].setItem(key, value);
    } catch {
      this.#unstoredValues.set(key, value);
      return false;
    }
    this.#unstoredValues.delete(key);
    return true;
  }

  readList(key) {
    return JSON.parse(this.readItem(key) ?? "[]");
  }

  writeList(key, items) {
    return this.writeItem(key, JSON.stringify(items));
  }
}

export const tabStore = new Store("sessionStorage");
export const sharedStore = new Store("localStorage");
