"""A black-box check of the promises in docs/promises.md."""
