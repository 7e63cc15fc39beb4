//! Merges the configured S3 options with the `AWS_*` environment variables.

use std::collections::{BTreeMap, HashMap};

use object_store::ClientConfigKey;
use object_store::aws::AmazonS3ConfigKey as Key;
use url::Url;

use super::build_error;
use crate::Result;

/// The URL query that permits credentials from the instance metadata service.
const INSTANCE_CREDENTIALS_QUERY: &str = "credentials=instance";
/// Each source of credentials, with the keys that select it.
const CREDENTIAL_SOURCES: [&[Key]; 5] = [
    &[Key::AccessKeyId, Key::SecretAccessKey],
    &[Key::WebIdentityTokenFile, Key::RoleArn],
    &[Key::ContainerCredentialsRelativeUri],
    &[
        Key::ContainerCredentialsFullUri,
        Key::ContainerAuthorizationTokenFile,
    ],
    &[Key::SkipSignature],
];
/// An option, and the variables of other names that the client would prefer to it or combine with it.
const OVERRIDDEN_KEYS: [(Key, &[Key]); 3] = [
    (Key::Endpoint, &[Key::S3Endpoint]),
    (Key::SecretAccessKey, &[Key::Token]),
    (
        Key::WebIdentityTokenFile,
        &[Key::AccessKeyId, Key::SecretAccessKey],
    ),
];

const PROXY_URL: Key = Key::Client(ClientConfigKey::ProxyUrl);
const PROXY_EXCLUDES: Key = Key::Client(ClientConfigKey::ProxyExcludes);
/// The HTTP client follows `http_proxy` and related variables unless it is given a proxy, and
/// `object_store` has no switch for that. So it gets a proxy from which every host is excluded.
const NO_PROXY_OPTIONS: [(Key, &str); 2] = [
    (PROXY_URL, "http://unused.invalid"),
    (PROXY_EXCLUDES, "*,0.0.0.0/0,::/0"),
];

/// Returns the host and the port of the configured proxy, without its credentials.
pub(super) fn find_proxy_address(configured_options: &BTreeMap<String, String>) -> Option<&str> {
    let is_proxy_url = |name: &str| name.parse().is_ok_and(|key: Key| key == PROXY_URL);
    let (_, url) = (configured_options.iter()).find(|(name, _)| is_proxy_url(name))?;
    url.rsplit('@').next()?.rsplit("://").next()
}

/// Returns the client's settings. Options win over the names and values of `environment`, which
/// never selects a proxy.
pub(super) fn resolve_settings(
    url: &Url,
    configured_options: &BTreeMap<String, String>,
    environment: impl Iterator<Item = (String, String)>,
) -> Result<HashMap<Key, String>> {
    let mut options = HashMap::<Key, _>::new();
    for (name, value) in configured_options {
        options.insert(name.parse().map_err(build_error)?, value.clone());
    }
    if !options.contains_key(&PROXY_URL) {
        options.extend(NO_PROXY_OPTIONS.map(|(key, value)| (key, value.to_owned())));
    }
    let is_overridden = |key: &Key| {
        *key == PROXY_EXCLUDES
            || (OVERRIDDEN_KEYS.iter())
                .any(|(option, keys)| options.contains_key(option) && keys.contains(key))
    };
    let mut settings: HashMap<_, _> = environment
        .filter(|(name, _)| name.starts_with("AWS_"))
        .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)))
        .filter(|(key, _)| !is_overridden(key))
        .collect();
    settings.extend(options);

    let is_set = |key: &Key| match key {
        Key::SkipSignature => settings.get(key).is_some_and(|value| value == "true"),
        _ => settings.contains_key(key),
    };
    match url.query() {
        Some(INSTANCE_CREDENTIALS_QUERY) => Ok(settings),
        None if CREDENTIAL_SOURCES
            .iter()
            .any(|keys| keys.iter().all(is_set)) =>
        {
            Ok(settings)
        }
        None => Err(build_error(format!(
            "no S3 credentials: set the options access_key_id and secret_access_key, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; to use the machine's IAM role, append ?{INSTANCE_CREDENTIALS_QUERY} to the url"
        ))),
        Some(query) => Err(build_error(format!(
            "expected the url query {INSTANCE_CREDENTIALS_QUERY} or none, found {query}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Pairs<'a> = &'a [(&'a str, &'a str)];

    fn resolve_pairs(
        url: &str,
        options: Pairs<'_>,
        environment: Pairs<'_>,
    ) -> Result<HashMap<Key, String>> {
        let convert_pair = |(name, value): &(&str, &str)| (name.to_string(), value.to_string());
        resolve_settings(
            &url.parse().unwrap(),
            &options.iter().map(convert_pair).collect(),
            environment.iter().map(convert_pair),
        )
    }

    #[test]
    fn options_override_variables_of_other_names() {
        let options = [
            ("endpoint", "configured"),
            ("access_key_id", "id"),
            ("secret_access_key", "secret"),
        ];
        let environment = [
            ("AWS_ENDPOINT_URL_S3", "other"),
            ("AWS_ENDPOINT_URL", "other"),
            ("AWS_SESSION_TOKEN", "other"),
            ("AWS_REGION", "region"),
            ("AWS_PROXY_URL", "other"),
        ];
        let expected = [
            (Key::Endpoint, "configured"),
            (Key::AccessKeyId, "id"),
            (Key::SecretAccessKey, "secret"),
            (Key::Region, "region"),
            NO_PROXY_OPTIONS[0],
            NO_PROXY_OPTIONS[1],
        ];
        assert_eq!(
            resolve_pairs("s3://bucket", &options, &environment).unwrap(),
            expected.map(|(key, value)| (key, value.to_owned())).into()
        );
    }

    #[test]
    fn instance_credentials_must_be_requested() {
        for options in [
            &[][..],
            &[("access_key_id", "id")],
            &[("skip_signature", "false")],
        ] {
            let error = resolve_pairs("s3://bucket", options, &[]).unwrap_err();
            assert!(error.to_string().contains("no S3 credentials"), "{error}");
        }
        resolve_pairs("s3://bucket?credentials=other", &[], &[]).unwrap_err();
        resolve_pairs("s3://bucket?credentials=instance", &[], &[]).unwrap();
        let environment = [
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
        ];
        resolve_pairs("s3://bucket", &[], &environment).unwrap();
    }
}
