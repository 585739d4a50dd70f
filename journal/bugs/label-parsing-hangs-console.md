# Long label text occupied a thread of the console

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Found by reading: parsing took quadratic time, and a request may hold 1 MB of `a=b,`.
- **Cause:** For each pair, the parser cleaned all the remaining text, before any check of size. The search for a table's ID
  column was likewise proportional to columns times rows.
- **Fix:** Label text above 4,096 bytes is rejected first, and the loop stops at the first visible character. A table with
  more than 256 columns is reported and selects nothing.
- **Cost:** Nothing measurable: valid labels have at most 256 bytes.
- **Test:** `oversized_labels_and_tables_are_rejected_before_they_are_scanned` in
  `crates/operator/client/tests/client/id_lists`.
