// Shortcuts that work in every keyboard layout.

/**
 * Returns whether `event` types `character` in either case, or has its position `code` on a US keyboard.
 * A key that types a Latin letter is identified by that letter alone.
 * @param {KeyboardEvent} event @param {string} character @param {string} code
 */
export function isShortcut(event, character, code) {
  // Windows reports AltGr, which some layouts need for "/", as Ctrl with Alt.
  if ((event.ctrlKey || event.altKey || event.metaKey) && !event.getModifierState("AltGraph")) return false;
  return event.key.toLowerCase() === character || (event.code === code && !/^[a-z]$/i.test(event.key));
}
