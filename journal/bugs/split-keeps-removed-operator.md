# A split gives a removed operator the site's robots

- **Status:** fixed
- **Found by:** a test of a split together with changes of operators, before the release.
- **Symptom:** An operator was removed after `site move --prepare`, by a console or a command line that had only the old cluster. After the move, the key could change the site's robots again.
- **Cause:** The preparation had copied the operator, and the move only added what the target lacked.
- **Fix:** The move refuses while a key that the source has removed could change the site in the target. It does not remove the key itself, because that cannot be undone.
- **Tests:** `test_operator_that_was_removed_after_the_preparation_gets_no_robot` in `testing/system/test_cell_split.py`.
