# A header selects a robot whose ID is a column name

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Given an export without its ID column, `robot revoke --ids-from` selected the robot `site`. It named the robot and exited with 3.
- **Cause:** Without a known ID column, a row with any enrolled word counted as a row of IDs.
- **Fix:** Column names of an inventory do not count as IDs in a row that has another such name that is not enrolled. The header is reported,
  like any guessed one. A row with another ID, a row of only enrolled words, and a row with no equally wide row below it are still lists.
- **Cost:** None in speed or format. Nothing changes for a fleet in which no ID is a column name.
- **Test:** `a_header_without_an_id_column_selects_no_robot_with_a_column_name` in `crates/operator/client/tests/client/id_lists`.
