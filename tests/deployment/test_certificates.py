"""The check of an HTTPS mirror's certificate makes no connection of its own."""

import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from select import select

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet

HOST = "mirror.invalid"
KEYS = {name: ec.generate_private_key(ec.SECP256R1()) for name in ["root", "intermediate", HOST]}


def issue_certificate(subject: str, issuer: str, url: str) -> bytes:
    """Returns a certificate whose OCSP responder, revocation list and issuer are at url."""
    location, now = x509.UniformResourceIdentifier(url), datetime.now(UTC)
    builder = x509.CertificateBuilder(
        issuer_name=x509.Name.from_rfc4514_string(f"CN={issuer}"),
        subject_name=x509.Name.from_rfc4514_string(f"CN={subject}"),
        public_key=KEYS[subject].public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - timedelta(days=1),
        not_valid_after=now + timedelta(days=1),
    )
    methods = [x509.OID_OCSP, x509.OID_CA_ISSUERS]
    for extension in [
        x509.BasicConstraints(ca=subject != HOST, path_length=None),
        x509.SubjectAlternativeName([x509.DNSName(subject)]),
        x509.AuthorityInformationAccess(x509.AccessDescription(oid, location) for oid in methods),
        x509.CRLDistributionPoints([x509.DistributionPoint([location], None, None, None)]),
    ]:
        builder = builder.add_extension(extension, critical=False)
    return builder.sign(KEYS[issuer], SHA256()).public_bytes(Encoding.PEM)


def serve_connection(proxy: socket.socket, chain_path: Path) -> None:
    """Acts as a SOCKS5 proxy, and then as the mirror behind it, which answers with status 410."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain_path)
    proxy.settimeout(TIMEOUT_SECONDS)
    with proxy.accept()[0] as connection, suppress(ssl.SSLError, ConnectionResetError):
        # The replies to the greeting, to the credentials and to the CONNECT request.
        for reply in [b"\5\2", b"\1\0", b"\5\0\0\1" + bytes(6)]:
            connection.recv(1024)
            connection.sendall(reply)
        with context.wrap_socket(connection, server_side=True) as stream:
            stream.recv(1024)
            stream.sendall(b"HTTP/1.1 410 Gone\r\nContent-Length: 0\r\n\r\n")


@pytest.mark.parametrize(
    ("has_intermediate", "has_root", "expected"),
    [(True, True, "410 Gone"), (False, True, "UnknownIssuer"), (True, False, "UnknownIssuer")],
)
def test_urls_in_a_certificate_are_not_fetched(
    has_intermediate: bool, has_root: bool, expected: str, devnet: Devnet, tmp_path: Path
) -> None:
    """The last case detects the platform's verifier on Linux too: it refuses an empty store."""
    config, chain_path, root_path = (tmp_path / name for name in ["client.toml", "chain", "root"])
    with (
        socket.create_server(("127.0.0.1", 0)) as responder,
        socket.create_server(("127.0.0.1", 0)) as proxy,
        ThreadPoolExecutor() as executor,
    ):
        url = f"http://127.0.0.1:{responder.getsockname()[1]}/"
        root_path.write_bytes(issue_certificate("root", "root", url) if has_root else b"")
        chain_path.write_bytes(
            KEYS[HOST].private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
            + issue_certificate(HOST, "intermediate", url)
            + (issue_certificate("intermediate", "root", url) if has_intermediate else b"")
        )
        text = devnet.config.read_text().replace("directory.bin", f"https://{HOST}/")
        config.write_text(f'proxy = "127.0.0.1:{proxy.getsockname()[1]}"\n{text}')
        server = executor.submit(serve_connection, proxy, chain_path)
        command = [BINARY, "source", "serve", f"--config={config}"]
        environment = {"SSL_CERT_FILE": str(root_path)}
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        assert expected in result.stderr
        server.result()
        assert select([responder, proxy], [], [], 0)[0] == [], "expected no further connection"
