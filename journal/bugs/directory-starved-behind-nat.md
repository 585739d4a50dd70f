# Robots behind one address could not download the gateway directory

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** Many of 1,400 robots behind one address had not learned a new gateway after a minute.
- **Cause:** Lookups and directory chunks travel outside the session, so they shared the limit of 50 datagrams a second for
  one IP address. The lookups of 1,000 robots use all of it.
- **Fix:** A lookup that names a robot with a session from that IP address is charged to that robot, as are the following
  chunk requests from its socket. Moving the requests into the session would have helped only upgraded agents.
- **Cost:** An address gets one more datagram every 5 s for each of its robots, with bursts of 100. No format changes.
- **Test:** `robots_behind_one_address_each_have_a_bounded_budget_for_discovery`. It was not repeated with 1,400 processes.
