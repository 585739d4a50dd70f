# A Greek question mark in a label makes an export invalid

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A cluster [accepts its own export](decomposed-label-fails-own-import.md), and changes nothing.
- **Symptom:** `robot label` accepted a value with U+037E. `robot import` of the export then named that row as invalid, and submitted nothing.
  So it did for a value that starts with U+0338.
- **Cause:** `decode_text` in `crates/operator/client/src/inventory/csv_reader.rs` normalizes the whole file to NFC before parsing.
  That turns U+037E into the separator `;`, and `=` with U+0338 into `≠`.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (an ASCII question mark).
- **Same cause:** NFC also changes valid site and zone names, such as one with U+1F71 or U+095B, and can lengthen a label beyond its limit.
  The reader of ID lists applied NFKC before parsing. So a fullwidth quotation mark or comma in a label ended its cell or JSON string,
  and could select another robot.
- **Fix:** The import parses the text as written. It looks a name up as written and then composed, and composes label values only if they
  stay valid. If a list is JSON or a rectangular table as written, characters that NFKC would turn into its syntax count as spaces.
- **Cost:** An import no longer takes U+037E for a separator. None in format.
- **Test:** `testing/system/test_command_results.py`. In `crates/operator/client/tests/client`,
  `an_export_with_any_label_imports_and_selects_its_own_robots`, `a_fullwidth_comma_separates_cells_only_if_the_table_needs_it` and
  `a_site_or_zone_name_matches_as_written_or_else_in_composed_form`. The last took over the decomposed site name of
  `spreadsheet_variants_give_the_same_robot`.
