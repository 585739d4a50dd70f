# The contact list omits the robots that met a suspect outside its registered site

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a robot is listed if its planner named the suspect as a neighbour, whether or not either was trusted.
- **Symptom:** an operator moves a robot from north to south, and the machine stays in north. A robot of north names it as a neighbour, and
  a gateway stores that report. `robot explain --since`, with a time after the move, lists nobody and does not say that it left north out.
  The default period does the same from an hour after the move. A robot delivered to the wrong warehouse has the same effect, by reading.
- **Cause:** `find_exposure` in `crates/operator/client/src/exposure.rs` asks only the gateways of the suspect's registered site, unless a
  move or an enrolment lies in the period.
- **Fix:** the client always asks every configured site. Missing coverage counts in other sites only if the history does
  not show that the subject stayed in its own.
- **Cost:** each query reaches all gateways, so one that does not answer delays it by the timeout.
- **Runs:** 2 of 2 with the trigger, 0 of 1 with `--control`.
- **Script:** `testing/system/test_contact_coverage.py`.
