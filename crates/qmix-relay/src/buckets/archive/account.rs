//! Lists and opens the S3 buckets that the relay's credentials can see. The S3 library cannot list them.

use anyhow::{Result, ensure};
use axum::http::StatusCode;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredential};
use object_store::client::{HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector};
use object_store::{ClientOptions, ObjectStore};
use serde::Deserialize;

use super::location::open_s3_bucket;

const MAX_RESPONSE_BYTES: usize = 4 << 20;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    buckets: Buckets,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Buckets {
    #[serde(default)]
    bucket: Vec<Bucket>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Bucket {
    name: String,
}

/// The endpoint, the credentials and the client options of the `AWS_*` environment variables.
#[derive(Clone)]
pub struct Account {
    builder: AmazonS3Builder,
    /// The configured endpoint, without the bucket's name if it is virtual-hosted.
    endpoint: Option<String>,
    is_virtual_hosted: bool,
}

impl Account {
    pub fn from_environment(bucket_name: &str) -> Self {
        use AmazonS3ConfigKey::*;
        let builder = AmazonS3Builder::from_env();
        let get_value = |key| builder.get_config_value(&key);
        // The library's spellings of true.
        let is_virtual_hosted = get_value(VirtualHostedStyleRequest).is_some_and(|value| {
            ["1", "true", "on", "yes", "y"].contains(&value.to_ascii_lowercase().as_str())
        });
        let endpoint =
            get_value(S3Endpoint).or(get_value(Endpoint)).map(|endpoint| match is_virtual_hosted {
                true => endpoint.replacen(&format!("://{bucket_name}."), "://", 1),
                false => endpoint,
            });
        Self { builder, endpoint, is_virtual_hosted }
    }

    /// Blocks.
    pub fn open_bucket(self, name: &str) -> Result<Box<dyn ObjectStore>> {
        let builder = match self.endpoint.filter(|_| self.is_virtual_hosted) {
            Some(endpoint) => {
                let endpoint = endpoint.replacen("://", &format!("://{name}."), 1);
                self.builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
            }
            None => self.builder,
        };
        open_s3_bucket(builder, name)
    }

    /// The list is empty if the credentials lack the permission.
    pub async fn list_bucket_names(&self) -> Result<Vec<String>> {
        use AmazonS3ConfigKey::*;
        let get_value = |key| self.builder.get_config_value(&key);
        let region = get_value(Region).unwrap_or("us-east-1".into());
        let endpoint =
            self.endpoint.clone().unwrap_or(format!("https://s3.{region}.amazonaws.com"));
        let credential = AwsCredential {
            key_id: get_value(AccessKeyId).unwrap_or_default(),
            secret_key: get_value(SecretAccessKey).unwrap_or_default(),
            token: get_value(Token),
        };
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = format!("{}/", endpoint.trim_end_matches('/')).parse()?;
        AwsAuthorizer::new(&credential, "s3", &region).try_authorize(&mut request, None)?;
        let client = ReqwestConnector::default().connect(&read_client_options())?;
        let response = client.execute(request).await?;
        if response.status() == StatusCode::FORBIDDEN {
            return Ok(Vec::new());
        }
        ensure!(response.status().is_success(), "ListBuckets has status {}", response.status());
        let body = axum::body::Body::new(response.into_body());
        let bytes = axum::body::to_bytes(body, MAX_RESPONSE_BYTES).await?;
        let listing: Listing = quick_xml::de::from_reader(&*bytes)?;
        Ok(listing.buckets.bucket.into_iter().map(|bucket| bucket.name).collect())
    }
}

fn read_client_options() -> ClientOptions {
    let parse_variable = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        match name.to_ascii_lowercase().parse().ok()? {
            AmazonS3ConfigKey::Client(key) => Some((key, value.into_string().ok()?)),
            _ => None,
        }
    };
    (std::env::vars_os().filter_map(parse_variable))
        .fold(ClientOptions::new(), |options, (key, value)| options.with_config(key, value))
}
