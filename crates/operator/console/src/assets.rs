//! The static files, embedded in the binary.

use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::response::IntoResponse;

#[derive(rust_embed::Embed)]
#[folder = "assets"]
struct Assets;

pub(crate) async fn get_asset(uri: Uri) -> impl IntoResponse {
    let name = match uri.path().trim_start_matches('/') {
        "" => "index.html",
        name => name,
    };
    let (status, file) = match Assets::get(name) {
        Some(file) => (StatusCode::OK, file),
        None => (
            StatusCode::NOT_FOUND,
            Assets::get("not-found.html").expect("the file is embedded"),
        ),
    };
    (
        status,
        [(CONTENT_TYPE, file.metadata.mimetype().to_owned())],
        file.data,
    )
}
