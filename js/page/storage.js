// What the page remembers between visits. A browser that blocks storage throws at the first touch of localStorage. The page
// then remembers only until it is closed, and still works.

const unsaved = new Map();

export function stored(key) {
  try {
    return unsaved.get(key) ?? localStorage.getItem(key);
  } catch {
    return null;
  }
}

export function store(key, text) {
  try {
    localStorage.setItem(key, text);
    unsaved.delete(key);
  } catch {
    unsaved.set(key, text);
  }
}
