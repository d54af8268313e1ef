"""What the source's page knows when the program stops before the page has seen a result."""

import subprocess
from pathlib import Path

import pytest
from playwright.sync_api import BrowserContext, Page, expect

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet, StartServer, run_until_ready
from ..promise_check.network import wait_until
from .source_page import (
    record_passphrase,
    run_source_until_killed,
    send_from_page,
    start_idle_source,
    start_source,
    submit_tip,
)
from .test_conversation import request_api


def submit_without_response(
    page: Page,
    devnet: Devnet,
    outbox: Path,
    mailbox: str,
    text: str = "One tip.",
    has_passphrase: bool = True,
) -> None:
    """Kills the program after it has stored the tip, and before the page gets any response."""
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", outbox):
        expect(page.locator("#mailbox-hint")).to_contain_text("newsroom")
        page.evaluate(
            """() => {
                const fetchNow = window.fetch;
                const { promise, reject } = Promise.withResolvers();
                window.failRequests = () => {
                    window.fetch = fetchNow;
                    reject(new TypeError("connection reset"));
                };
                window.fetch = async (url, options) => {
                    const isSubmission = url === "api/tips" && options.method === "POST";
                    window.isSubmitted ||= isSubmission;
                    const response = await fetchNow(url, options);
                    window.isStored ||= isSubmission;
                    return window.isSubmitted && url === "api/tips" ? promise : response;
                };
            }"""
        )
        page.get_by_label("Let the newsroom answer me").set_checked(has_passphrase)
        submit_tip(page, mailbox, text)
        assert wait_until(lambda: page.evaluate("window.isStored === true"), TIMEOUT_SECONDS)
    page.evaluate("failRequests()")
    expect(page.locator("#network-notice")).to_contain_text("has stopped")
    expect(page.get_by_text("The program did not answer")).to_be_visible()
    expect(page.get_by_label("Your tip", exact=True)).to_have_value(text)


def resume_tips(devnet: Devnet, outbox: Path) -> None:
    arguments: list[str | Path] = ["--config", devnet.config, "--outbox", outbox]
    subprocess.run([BINARY, "source", "resume", *arguments], check=True)


def test_text_leaves_the_form_once_a_later_run_lists_its_unanswered_submission(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    submit_without_response(page, devnet, tmp_path, "newsroom-6")
    with run_until_ready(
        "source", "serve", "--config", devnet.config, "--outbox", tmp_path, "--no-cover"
    ):
        expect(page.locator("#tips .badge")).to_have_text("Saved")
        expect(page.get_by_label("Your tip", exact=True)).to_have_value("")
    expect(page.locator("#network-notice")).to_contain_text("has stopped")
    start_idle_source(start_server, devnet.config, tmp_path)
    expect(page.locator("#network-notice")).to_be_hidden()
    expect(page.locator("#tips .badge")).to_have_text("Saved")
    expect(page.locator("#passphrases h2")).to_contain_text("(tip 1)")
    expect(page.get_by_text("did not answer")).to_be_hidden()


def test_repetition_of_a_submission_that_an_unseen_run_has_delivered_arrives_once(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    mailbox, send_button = "newsroom-3460", page.get_by_role("button", name="Send tip")
    submit_without_response(page, devnet, tmp_path, mailbox)
    resume_tips(devnet, tmp_path)
    start_source(start_server, devnet.config, tmp_path, "--no-cover")
    expect(page.locator("#network-notice")).to_be_hidden()
    notice = page.locator("#tip-form").text_content() or ""
    send_button.click()
    expect(page.locator("#tips .badge")).to_have_text("Saved")
    # A tip that is saved later arrives no earlier than a second copy would.
    devnet.send_tip(mailbox, b"last")
    bodies: list[bytes] = []
    while b"last" not in bodies:
        bodies += [body for _, body in devnet.wait_for_tips(mailbox, 1)]
    assert sorted(bodies) == [b"One tip.", b"last"]
    assert "a tip that leaves twice could help it to identify you" in notice


@pytest.mark.parametrize(
    ("text", "has_passphrase", "is_certain"),
    [("One tip.", False, True), ("One tip.", True, False), ("x" * 2049, False, False)],
    ids=["short", "passphrase", "long"],
)
def test_one_copy_is_promised_only_if_a_key_replacement_cannot_make_two(
    page: Page,
    devnet: Devnet,
    start_server: StartServer,
    tmp_path: Path,
    text: str,
    has_passphrase: bool,
    is_certain: bool,
) -> None:
    submit_without_response(page, devnet, tmp_path, "newsroom-6", text, has_passphrase)
    for entry_path in tmp_path.glob("*.json"):
        entry_path.unlink()
    start_idle_source(start_server, devnet.config, tmp_path)
    notice = page.locator("#unanswered-notice")
    expect(notice).to_contain_text("does not list your tip. Either")
    assert ("unless it changes its key" not in notice.inner_text()) == is_certain


def test_submission_to_a_stopped_program_is_reported_as_not_sent(
    page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        page.get_by_label("Let the newsroom answer me").uncheck()
        expect(page.locator("#mailbox-hint")).to_contain_text("newsroom")
    expect(page.locator("#network-notice")).to_contain_text("has stopped")
    submit_tip(page, "newsroom-6", "A tip.")
    expect(page.get_by_role("alert")).to_contain_text("The tip was not sent")
    expect(page.locator("#unanswered-notice")).to_be_hidden()


def test_form_takes_input_before_the_first_status(
    page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    """The context's fixture fails the test on a script error."""
    page.route("**/api/tips", lambda _: None)
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        page.get_by_label("Let the newsroom answer me").uncheck()
        expect(page.locator("#unanswered-notice")).to_be_hidden()


def test_tip_whose_receipt_the_page_has_not_seen_stays_listed(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(page, "newsroom-6", "A tip.")
    expect(page.locator("#closing-advice")).to_contain_text("Unless they are saved")
    resume_tips(devnet, tmp_path)
    start_idle_source(start_server, devnet.config, tmp_path)
    expect(page.locator("#tips .badge")).to_have_text("Probably saved")
    page.get_by_role("button", name="Dismiss").click()
    expect(page.locator("#tips li")).to_have_count(0)


def test_unconfirmed_passphrase_survives_a_restart_and_a_reload(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(page, "newsroom-6", "A tip.")
        words = page.locator("#passphrases li").all_text_contents()
    url = start_idle_source(start_server, devnet.config, tmp_path)
    expect(page.locator("#tips strong")).to_contain_text("from an earlier run")
    assert wait_until(lambda: request_api(url, "tips")["new_passphrases"] != [], TIMEOUT_SECONDS)
    page.once("dialog", lambda dialog: dialog.accept())
    page.reload()
    assert record_passphrase(page).split() == words
    expect(page.locator("#tips .notice")).to_be_hidden()


def test_lost_passphrase_is_reported_while_its_tip_can_be_discarded(
    context: BrowserContext, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page = context.new_page()
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(page, "newsroom-6", "A tip.")
    page.close()
    page = context.new_page()
    page.goto(start_idle_source(start_server, devnet.config, tmp_path))
    expect(page.locator("#tips .notice")).to_contain_text("discard the tip before it leaves")
    expect(page.locator("#closing-advice")).not_to_contain_text("You can close this tab")
    page.get_by_role("button", name="Discard").click()
    expect(page.locator("#closing-advice")).to_contain_text("You can close this tab")
