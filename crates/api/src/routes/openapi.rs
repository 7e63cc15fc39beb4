//! The parts of the OpenAPI document that all endpoints share.

use delmora_types::api::{PROBLEM_CONTENT_TYPE, Problem};
use utoipa::openapi::path::{Operation, Paths};
use utoipa::openapi::schema::{KnownFormat, SchemaFormat};
use utoipa::openapi::{
    Content, InfoBuilder, ObjectBuilder, OpenApi, Ref, RefOr, ResponseBuilder, Schema, Type,
};
use utoipa::{PartialSchema, ToSchema};

/// The schema of every binary body.
pub(super) struct BinaryBody;

impl PartialSchema for BinaryBody {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new()
            .schema_type(Type::String)
            .format(Some(SchemaFormat::KnownFormat(KnownFormat::Binary)))
            .description(Some("A binary encoding, specified in docs/api.md."))
            .into()
    }
}

impl ToSchema for BinaryBody {}

/// Adds the title, and the error response of every operation.
pub(super) fn complete_document(mut document: OpenApi) -> OpenApi {
    document.info = InfoBuilder::new()
        .title("Delmora validator API")
        .version(env!("CARGO_PKG_VERSION"))
        .build();
    let schemas = &mut document.components.get_or_insert_default().schemas;
    schemas.insert(Problem::name().into(), Problem::schema());
    let problem = Content::new(Some(Ref::from_schema_name(Problem::name())));
    let error_response = ResponseBuilder::new()
        .description("An error. Retry after 429 and 503.")
        .content(PROBLEM_CONTENT_TYPE, problem)
        .build();
    for operation in iter_operations(&mut document.paths) {
        let responses = &mut operation.responses.responses;
        responses.insert("default".to_owned(), error_response.clone().into());
    }
    document
}

pub(super) fn iter_operations(paths: &mut Paths) -> impl Iterator<Item = &mut Operation> {
    let items = paths.paths.values_mut();
    items
        .flat_map(|item| [&mut item.get, &mut item.post])
        .flatten()
}
