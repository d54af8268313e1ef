"""The source's form keeps a draft unless the same tip is saved."""

from pathlib import Path

from playwright.sync_api import Page, expect

from ..conftest import Devnet, StartServer
from .source_page import fill_form, start_source
from .test_source_page import run_source_until_killed, send_from_page


def test_refused_copy_stays_in_the_form_for_another_newsroom(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    text, send_button = "For two newsrooms.", page.get_by_role("button", name="Send tip")
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(page, "newsroom-3451", text)
        fill_form(page, "newsroom-3451", text)
        send_button.click()
        expect(page.get_by_role("alert")).to_contain_text("already waiting, as tip 1")
        fill_form(page, "newsroom-3452", text)
    start_source(start_server, devnet.config, tmp_path, "--no-cover")
    expect(page.locator("#tips .badge")).to_have_text("Saved")
    expect(page.get_by_label("Your tip", exact=True)).to_have_value(text)
    expect(page.locator("#form-notice")).to_be_hidden()

    fill_form(page, "newsroom-3451", text)
    send_button.click()
    expect(page.get_by_role("alert")).to_contain_text("saved as tip 1")
    fill_form(page, "newsroom-3452", text)
    send_button.click()
    assert [body for _, body in devnet.wait_for_tips("newsroom-3452", 1)] == [text.encode()]
