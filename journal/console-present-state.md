# Console pages that stay true

A model that wrote none of the code used the console of 0.4.0 in Chromium, and found twelve faults and some smaller ones. Three came from
[the list reader](id-lists.md), and two from saved changes. These are the decisions for the rest. Each has a browser test.

| Fault | Cause | Choice | Rejected |
|---|---|---|---|
| Without a quorum, two tabs said that the console does not answer. | Each read waited 10 s. A browser queues equal requests behind its cache, and has six connections for all tabs. | Requests bypass the cache. While both polls find no quorum, a page's read gets 0.5 s. | Refusing reads in that state would show an outage for one poll after its end. |
| One large file raised the disk alert. | Any growth counted as that of a day, and so lasted 30 days. | The estimate omits the two sample intervals with the most growth, because a step can span one boundary. | A median is zero for a disk that grows only at night. The cost of the choice is that such a disk's estimate is 2/7 too low. |
| A second approval was dropped. | One flag guarded the page against repeating an approval. | Only the robots of an unfinished approval are disabled, and each approval has its own result. | Results above the table moved the next key under the pointer by one row, which a screenshot showed. They are now fixed to the window's bottom. |
| A slowed robot's page did not name its neighbour. | A status report has a reason, but no ID. | The page names the contacts of the last 2 minutes that are not active. | An ID in every report would cost radio time. The cost of the choice is a delay of up to 30 s, and no name for an active neighbour that lacks a lease or the zone. |
| A lift's page kept "stays revoked". | It showed the report, and re-read only removals. | It re-reads every applied change, and the robots that stayed revoked. | |

The contacts page preselects nothing: most contacts of an hour are healthy robots, and one click proposed to revoke them all.
