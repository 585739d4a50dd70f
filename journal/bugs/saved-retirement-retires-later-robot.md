# A saved retirement retired a robot that was enrolled after it

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `robot retire ID` was saved for a cut cell in which the ID was unknown. A robot was then enrolled under it on site, and `decision resend` retired it and its key without asking.
- **Cause:** A saved removal takes an ID's first enrolment to be the robot that the operator meant. That suits a revocation, which can be undone.
- **Fix:** A retirement asks about an enrolment that its key had not seen. So it also asks about one that was made on site between the last read and the request.
- **Test:** `test_saved_retirement_asks_about_a_robot_that_was_enrolled_later` in `testing/system/test_cell_commands.py`.
