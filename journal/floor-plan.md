# The floor plan

An operator who sees slowed robots needs to know where they are and what slows them. Gateways already held each robot's last pose for
introductions, so the plan adds a query and no steady radio traffic. The options below were compared by their sizes and were not all built.

| Question | Options | Choice |
|---|---|---|
| Who may read positions? | With modes, which a known key gets in an outage; or with contacts | With contacts. Positions reveal every contact, so the plan is empty without a quorum. |
| How do unmatched detections travel? | A list in the status report costs a byte in each report, and is up to 10 s late. A sync item costs 9 bytes, and only while it slows the robot. | At most four items in each scheduled sync. They are not forwarded, so the client merges them separately from positions. |
| When does the console ask? | With its 2 s poll of every site, or on demand | On demand, with a result that pages share for 500 ms. A console with no open plan reads no positions. |
| The response | An object for each robot takes about 110 bytes. Groups of robots that are drawn alike take about 30. | Groups |
| Endless motion for `qlease dev` | The simulator computes routes for a fixed duration. A restart of the routes teleports robots, and a plain reversal breaks their declared acceleration. | Time runs back and forth, and slows along a sine for 4 s at each end. |

A gateway drops the poses of a robot without a grant, so its marker stays where it was revoked. What moves on is the cross that its neighbours report,
which does not depend on the revoked robot's word.

`qlease dev --robots 15000` tried the plan with real gateways, on three shared cores. The simulated fleet was overloaded, so only 7,154 of the site's 10,000 robots
ever sent a pose, and they reported up to 16,900 unmatched detections. A response of 1.5 MB took 76 to 151 ms. Chromium drew the plan 0.3 s after the click, and
a rectangle of 194 robots was selected and revoked within 2.1 s. All 10,000 have been drawn only from a mock.
