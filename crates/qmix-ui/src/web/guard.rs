//! Protection of a loopback page from other web sites and other local users.

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use qmix_crypto::hash_bytes;

use super::PageAddress;
use super::connections::TokenFlag;

const RESPONSE_HEADERS: [(&str, &str); 6] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'",
    ),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
];

/// Answers 403 to a request without the token, for another host name or from another origin. Only
/// a challenge needs no token.
pub async fn guard_request(
    State(address): State<PageAddress>,
    request: Request,
    next: Next,
) -> Response {
    let result = check_origin(&address, &request).and_then(|()| {
        match request.headers().get("qmix-challenge") {
            Some(challenge) => Ok(Some(address.answer_challenge(challenge.as_bytes()))),
            None => check_token(&address, request.uri().path()).map(|()| None),
        }
    });
    let mut response = match result {
        Ok(Some(proof)) => proof.into_response(),
        Ok(None) => {
            request.extensions().get().inspect(|flag: &&TokenFlag| flag.set());
            next.run(request).await
        }
        Err(reason) => (StatusCode::FORBIDDEN, reason).into_response(),
    };
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn check_token(address: &PageAddress, path: &str) -> Result<(), String> {
    let prefix = address.get_path_prefix();
    // The time to compare two hashes reveals nothing about the token.
    let hash_prefix = |prefix: &str| hash_bytes("qmix v1 page token", prefix.as_bytes());
    if path.get(..prefix.len()).map(hash_prefix) != Some(hash_prefix(&prefix)) {
        return Err(
            "the token is missing or wrong; open the URL that qmix printed at startup".into()
        );
    }
    Ok(())
}

fn check_origin(
    &PageAddress { ip, port, .. }: &PageAddress,
    request: &Request,
) -> Result<(), String> {
    let (method, headers) = (request.method(), request.headers());
    let get_header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    // A site that points its own name at 127.0.0.1 has the same origin as its requests.
    let host = get_header("host").unwrap_or_default();
    let (name, host_port) = host.split_once(':').unwrap_or((host, "80"));
    if (name != "localhost" && name.parse() != Ok(ip)) || host_port.parse() != Ok(port) {
        return Err(format!("the Host header must be {ip}:{port} or localhost:{port}"));
    }
    let origin = format!("http://{host}");
    let is_allowed_origin = get_header("origin").map_or(method.is_safe(), |value| value == origin);
    // `qmix-source` opens `/TOKEN/` from a local file, which counts as another site.
    let is_page_navigation =
        get_header("sec-fetch-dest") == Some("document") && request.uri().path().ends_with('/');
    let is_allowed_site = is_page_navigation
        || matches!(get_header("sec-fetch-site"), None | Some("none" | "same-origin"));
    if !is_allowed_origin || !is_allowed_site {
        return Err(format!("the request must come from {origin}; enter that address directly"));
    }
    Ok(())
}
