//! The OpenAPI document.

use serde_json::Value;

use crate::fixture::*;

const OPENAPI_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

#[tokio::test]
async fn the_committed_openapi_document_equals_the_served_one() {
    let fixture = Fixture::start().await;
    let served: Value = fixture
        .get_path("/openapi.json")
        .await
        .json()
        .await
        .unwrap();
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(OPENAPI_PATH, format!("{served:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(OPENAPI_PATH).unwrap()).unwrap();
    assert!(
        committed == served,
        "docs/openapi.json is stale; run UPDATE_OPENAPI=1 cargo test -p delmora-api openapi"
    );
    for reference in served.to_string().split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(served.pointer(pointer).is_some(), "{pointer} is undefined");
    }
}
