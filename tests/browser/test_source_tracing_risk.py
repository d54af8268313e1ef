"""The source's page on a network whose pages miss batches."""

from pathlib import Path

from playwright.sync_api import Page, expect

from ..conftest import Devnet, StartServer, run_until_ready
from .source_page import LONG_INTERVAL, fill_form, send_from_page, start_source


def test_long_tip_is_held_until_the_source_chooses_to_send_it(
    page: Page, start_server: StartServer, tmp_path: Path
) -> None:
    network, options = tmp_path / "devnet", ["--cascades", "5", "--groups", "1"]
    with run_until_ready("devnet", "up", "--dir", network, *options):
        page.goto(start_source(start_server, network / "client.toml", tmp_path / "outbox"))
        expect(page.locator("#network-notice")).to_contain_text("easier to trace")
        fill_form(page, "newsroom-0", "x" * 3000)
        expect(page.locator("#long-tip-notice")).to_contain_text("would be held back")
        page.get_by_role("button", name="Send tip").click()
        expect(page.locator("#tips .badge")).to_have_text("Held back")
        expect(page.locator("#tips")).to_contain_text("Part 1 of 2: Not sent, because")
        expect(page.locator("#tips")).to_contain_text("That can last for hours")
        page.get_by_role("button", name="Send it anyway").click()
        expect(page.locator("#tips .badge")).to_have_text("Saved")


def test_tip_skips_a_long_wait_only_after_a_warning(
    page: Page, start_server: StartServer, devnet: Devnet, tmp_path: Path
) -> None:
    option = f"--cover-interval={LONG_INTERVAL}"
    page.goto(start_source(start_server, devnet.config, tmp_path, option))
    send_from_page(page, "newsroom-3777", "The auditor was told to wait.")
    expect(page.locator("#tips .badge")).to_have_text("Waiting")
    expect(page.locator("#tips")).to_contain_text("can see that you sent a tip")
    page.get_by_role("button", name="Send it now").click()
    expect(page.locator("#tips .badge")).to_have_text("Saved")
