//! The static files, embedded in the binary.

use axum::http::Uri;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;

use crate::error::ApiError;

#[derive(rust_embed::Embed)]
#[folder = "assets"]
struct Assets;

pub(crate) async fn get_asset(uri: Uri) -> Result<impl IntoResponse, ApiError> {
    let name = match uri.path().trim_start_matches('/') {
        "" => "index.html",
        name => name,
    };
    let file = Assets::get(name).ok_or_else(|| ApiError::NotFound(format!("file {name:?}")))?;
    Ok((
        [(CONTENT_TYPE, file.metadata.mimetype().to_owned())],
        file.data,
    ))
}
