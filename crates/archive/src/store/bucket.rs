//! The client of an S3 bucket, and its listings.

use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result, bail, ensure};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ClientOptions, RetryConfig};
use serde::Deserialize;

use crate::ArchiveConfig;

/// The archiver repeats failed work itself, and a terminal's query should fail soon.
const MAX_RETRY_COUNT: usize = 2;
const LOOPBACK_HOSTS: &str = "localhost,127.0.0.0/8,::1";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

fn read_credentials(path: &std::path::Path) -> Result<Credentials> {
    let mode = std::fs::metadata(path)?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "its mode is {mode:03o}, expected 600");
    // The parser's own message could quote the secret.
    serde_json::from_slice(&std::fs::read(path)?)
        .ok()
        .context("expected JSON with access_key_id and secret_access_key")
}

fn is_loopback_url(url: &str) -> bool {
    let uri = url.parse::<http::Uri>().unwrap_or_default();
    uri.host().is_some_and(|host| {
        host == "localhost"
            || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

pub(super) struct Bucket {
    pub client: AmazonS3,
    pub prefix: Path,
}

/// The credentials are explicit, so the library never asks a metadata service for them.
pub(super) fn open_bucket(config: &ArchiveConfig) -> Result<Bucket> {
    let path = config.location.strip_prefix("s3://").unwrap_or_default();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let is_name_character = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let is_name = |name: &str| !name.is_empty() && name.bytes().all(is_name_character);
    ensure!(is_name(bucket), "expected a directory or s3://BUCKET/PREFIX");
    ensure!(is_name(&config.s3_region), "archive.s3_region {:?} is no region", config.s3_region);
    let credentials_path =
        config.s3_credentials_file.as_ref().context("archive.s3_credentials_file is not set")?;
    let credentials = read_credentials(credentials_path)
        .with_context(|| format!("archive.s3_credentials_file {}", credentials_path.display()))?;
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_region(&config.s3_region)
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() });
    // The library's timeout for a whole request would fail every upload on a slow link.
    let mut options = ClientOptions::new().with_timeout_disabled();
    match config.s3_endpoint.as_deref() {
        None => {}
        Some(url) if url.starts_with("https://") && url.parse::<http::Uri>().is_ok() => {
            builder = builder.with_endpoint(url);
        }
        Some(url) if url.starts_with("http://") && is_loopback_url(url) => {
            builder = builder.with_endpoint(url);
            // Only an explicit proxy makes the library ignore `http_proxy`. This one is never used.
            options = options
                .with_allow_http(true)
                .with_proxy_url(url)
                .with_proxy_excludes(LOOPBACK_HOSTS);
        }
        Some(url) => {
            bail!("archive.s3_endpoint is {url:?}, expected an https URL, or http on loopback")
        }
    }
    Ok(Bucket {
        client: builder.with_client_options(options).build()?,
        prefix: Path::parse(prefix)?,
    })
}

impl Bucket {
    /// The library fails a whole listing at one key that it cannot parse, such as `a//b`, so the
    /// service applies `name_prefix`.
    pub async fn list_names(
        &self,
        directory: &str,
        name_prefix: &str,
    ) -> object_store::Result<Vec<String>> {
        let directory = Path::from_iter(self.prefix.parts().chain(Path::from(directory).parts()));
        let (prefix, mut names) = (format!("{directory}/{name_prefix}"), Vec::new());
        let mut options = PaginatedListOptions { delimiter: Some("/".into()), ..<_>::default() };
        loop {
            let page = self.client.list_paginated(Some(&prefix), options.clone()).await?;
            let objects = page.result.objects.iter().map(|object| &object.location);
            let paths = objects.chain(&page.result.common_prefixes);
            names.extend(paths.filter_map(|path| Some(path.filename()?.to_string())));
            options.page_token = page.page_token.filter(|token| !token.is_empty());
            if options.page_token.is_none() {
                return Ok(names);
            }
        }
    }
}
