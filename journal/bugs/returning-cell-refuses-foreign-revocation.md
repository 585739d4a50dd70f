# A returning cell refused the revocation of another cell's robot

- **Status:** fixed
- **Found by** the model that wrote the console, by reading, and then reproduced with real cells.
- **Symptom:** a responder revoked a robot of its own cell while another cell was cut. When that one returned, the change ended as rejected and raised an alert.
- **Cause:** an attempt asks a cell for 2 s whether it has the ID too, and then sends the decision for 10 s. A cell that returned in the second phase refused it,
  because the responder is a viewer there.
- **Fix:** after a refusal, the client asks again, and drops the decision if the cell lacks the robots.
- **Test:** `test_responder_of_one_cell_succeeds_once_the_other_returns` in `testing/system/test_console_cells.py`.
