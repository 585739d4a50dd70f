# Text that the list reader dropped changed the selection

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Each of these ended with exit code 0.

  | Input | Result |
  |---|---|
  | A row of `robot list` with ` # do not revoke`, an export with `keep` in a first column without a name, `{"robots": [...], "except": [...]}`, or `○` beside `●` | The excluded robot was selected. |
  | `audit list --csv` with the addition of the operator `eva` | The robot `eva` was revoked, and `--block-unknown` blocked the names of sites. |
  | `{"id": "n-1", "contacts": [{"id": "n-3"}]}` with `--column id` | n-3 was selected, and n-1 was not. |
  | `n-2, n-4` under a wider table | n-4 stayed active. |
  | A line with the ID `-` | That robot stayed active. |
  | A stray quotation mark before `Atlas`, or without a quorum before `102` | That robot stayed active. |

- **Cause:** The safety argument needs every dropped part of a text to be either named by `--column` or written by qlease. These parts were neither.
- **Fix:** Names and labels of qlease's own output are checked against the registry (`selection/notes.rs`), and an audit row counts only for an
  action on a robot. The other fields of a JSON object are a title. Short and joined rows are searched for robots in any letter case.
  Without a quorum, the same checks run on the state of three replicas. With fewer, a row with a name or label is ambiguous. Only a robot
  named like list syntax, such as `-`, is then still dropped, and the command exits with 5.
- **Test:** `crates/operator/client/tests/client/id_lists` and `testing/system/test_id_lists.py`.
