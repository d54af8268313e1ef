# A deletion lost the keyboard's position, and shortcuts needed a Latin layout

- **Found by:** a model tester of the pages.
- **How it showed:** After Delete selected, or a deletion in another tab, Down started at the top of the list. `x` did
  nothing with Caps Lock or a Russian layout.
- **Cause:** Only the deletion of the open tip chose a next row. Shortcuts compared the typed character.
- **Fix:** Whenever the focused row leaves the list, the next older one gets the focus. A shortcut matches its character
  in either case, or the key's position unless that key types another Latin letter.
- **Tests:** `tests/browser/test_inbox_keyboard.py`. Its layouts are synthetic events.
