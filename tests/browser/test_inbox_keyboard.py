"""The inbox page's shortcuts, and the position of the keyboard in its list."""

from playwright.sync_api import Page, expect

from .conftest import Server
from .test_inbox_deletion import delete_selected_tips, open_second_tab
from .test_inbox_list import get_row, insert_tips


def test_deletion_moves_the_focus_to_the_next_row(server: Server, page: Page) -> None:
    insert_tips(server.store, ["tip"] * 40)
    get_row(page, 21).press("x")
    get_row(page, 20).press("x")
    page.get_by_role("button", name="Delete selected").press("Enter")
    expect(page.locator("#cancel-delete")).to_be_focused()
    page.locator("#confirm-delete").press("Enter")
    expect(page.locator(".tip-row")).to_have_count(38)
    expect(get_row(page, 19)).to_be_focused()

    other_tab = open_second_tab(page)
    other_tab.get_by_label("Select tip 19").click()
    delete_selected_tips(other_tab)
    expect(other_tab.locator(".tip-row")).to_have_count(37)
    other_tab.close()
    expect(page.locator(".tip-row")).to_have_count(37)
    page.keyboard.press("ArrowDown")
    expect(get_row(page, 17)).to_be_focused()


def test_shortcuts_work_with_caps_lock_and_in_other_layouts(server: Server, page: Page) -> None:
    insert_tips(server.store, ["tip"])
    row, checkbox = get_row(page, 1), page.get_by_label("Select tip 1")
    # Caps Lock, Russian, Hebrew, and the two keys of Dvorak, whose "q" must not select.
    for key, code, is_checked in [
        ("X", "KeyX", True),
        ("ч", "KeyX", False),
        ("ס", "KeyX", True),
        ("q", "KeyX", True),
        ("x", "KeyB", False),
    ]:
        row.dispatch_event("keydown", {"key": key, "code": code})
        assert checkbox.is_checked() == is_checked, key
    # Arabic, Russian and German.
    for key, code in [("ظ", "Slash"), (".", "Slash"), ("/", "Digit7")]:
        row.focus()
        row.dispatch_event("keydown", {"key": key, "code": code})
        expect(page.get_by_label("Search tips")).to_be_focused()
