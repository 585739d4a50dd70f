# A connection stalled for good after a brief loss of its route

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** The replicas had no route to a gateway for 2 s. Leases returned, but the next large update never arrived, and
the site had no lease for minutes. The same stall was once seen between the console and the replicas.

**Cause.** The pacer derived a socket's queue from `tcpi_bytes_sent`, which also counts segments that the kernel could not
route. No acknowledgement ever covers that excess, so once it exceeded the window the pacer admitted nothing.

**Fix.** The pacer asks for the queue size with `SIOCOUTQ`. An empty queue now always admits a write, and
`TCP_USER_TIMEOUT` closes a connection whose data is not acknowledged, so no separate probe was added. Feeds and operator
connections share this pacer, which also removes the cause of `pacer-stalls-console-after-route-loss`. No reproduction of that
variant survives.

**Cost.** One more system call for each paced write.

**Test.** `testing/system/test_slow_links.py`.
