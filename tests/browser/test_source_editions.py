"""Both editions of the downloaded program on one computer."""

from pathlib import Path

from playwright.sync_api import Page, expect

from ..conftest import TIMEOUT_SECONDS, Devnet
from .socks_proxy import run_proxy
from .source_page import LONG_INTERVAL, fill_form
from .test_source_program import create_program, open_page, run_program


def test_second_start_of_the_tor_edition_binds_a_waiting_tip_to_the_proxy(
    page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    idle_option, plain_program = (
        f"--cover-interval={LONG_INTERVAL}",
        create_program(devnet, tmp_path),
    )
    with run_proxy() as proxy:
        tor_program = create_program(devnet, tmp_path, proxy.server_address[1])
        with (
            run_program(tor_program, tmp_path, idle_option),
            run_program(plain_program, tmp_path, idle_option) as (_, file_url),
        ):
            open_page(page, file_url)
            fill_form(page, "newsroom-3453", "Written in the wrong edition.")
            page.get_by_role("button", name="Send tip").click()
            expect(page.locator("#tips .badge")).to_have_text("Waiting")
            (entry_path,) = tmp_path.glob(".local/share/qmix/*/outbox/*.json")
            assert not entry_path.with_suffix(".proxy").exists()
            with run_program(tor_program, tmp_path) as (process, _):
                assert entry_path.with_suffix(".proxy").exists()
                process.terminate()
                process.wait(TIMEOUT_SECONDS)
