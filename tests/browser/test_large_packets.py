"""Both source pages on a network with large packets, whose pages miss batches."""

from pathlib import Path

from playwright.sync_api import Page, expect

from ..conftest import StartServer, run_until_ready
from .source_page import fill_form, start_source


def test_longest_text_leaves_at_once_from_both_pages(
    page: Page, start_server: StartServer, tmp_path: Path
) -> None:
    network = tmp_path / "devnet"
    options = ["--cascades", "5", "--groups", "1", "--large-packets", "32768"]
    with run_until_ready("devnet", "up", "--dir", network, *options):
        program_url = start_source(start_server, network / "client.toml", tmp_path / "outbox")
        for url in [program_url, (network / "page.html").as_uri()]:
            page.goto(url)
            expect(page.locator("#network-notice")).to_contain_text("A follow-up is easier")
            fill_form(page, "newsroom-0", "x" * 16_384)
            notice = page.locator("#long-tip-notice")
            expect(notice).to_contain_text("hides only among those who upload a large packet")
            expect(notice).to_contain_text("can see that you probably sent a tip")
            page.get_by_label("Let the newsroom answer me").uncheck()
            page.get_by_role("button", name="Send tip").click()
            expect(page.locator("#tips .badge")).to_have_text("Saved")
            expect(page.locator("#tips")).to_contain_text("within two minutes")
