# A Greek question mark in a label makes an export invalid

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** A cluster [accepts its own export](decomposed-label-fails-own-import.md), and changes nothing.
- **Symptom:** `robot label` accepted a value with U+037E. `robot import` of the export then named that row as invalid, and submitted nothing.
  So it did for a value that starts with U+0338.
- **Cause:** `decode_text` in `crates/operator/client/src/inventory/csv_reader.rs` normalizes the whole file to NFC before parsing.
  That turns U+037E into the separator `;`, and `=` with U+0338 into `≠`.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (an ASCII question mark).
- **Test:** `testing/regressions/submission/import-normalizes-label-syntax.py`, expected to fail.
