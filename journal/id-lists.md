# Lists of IDs interpret no language

## Problem

The reader of 0.4.0 took titles, notes, comments and sections apart, so that a pasted chat message selected its robots. Three rounds of fixes
each left inputs that changed the wrong robots with exit code 0: `## Do not reinstate` was a comment, five of six forms of "Do not revoke" were
titles, and a NetBox export's `ID` column was taken for robots. Each fix added a phrase or a ranking, and 1,200 lines knew only English.

## Options

| Option | Result |
|---|---|
| More phrases and rankings | The set of exclusions has no end. Not tried a fourth time. |
| One ID per line, and nothing else | Safe, but refuses every pasted cell range and comma list, and gives no way on during an incident. |
| Accept only text that is all IDs, and let the operator choose from the rest | Chosen |

The argument is one sentence: an exclusion needs a word or symbol that is no ID, and any such word selects nothing. A property test inserts 17 forms of
exclusion with random words into 3,000 lists. Every one is refused, with and without a quorum, and every list without one gives its robots.

## What syntax alone can still say

These needed rules of their own, and none needs a vocabulary.

- **Markers.** `[x]` beside `[ ]`, `●` beside `○`, `+` beside `-`, and `;` before some lines select without a word. They are list syntax only if every row has the same.
- **Headings that are valid IDs.** `Aisle3:` and `--n-3` have a digit, so the colon and the leading hyphen make them text. `Aisle3` is an unknown ID, and a removal
  applies to the robots under it with exit code 3. That is the price of not holding back a revocation for one typing error.
- **Stray quotes.** A ditto mark joins two CSV rows, and drops a robot silently. Each physical line of a record is therefore checked for a robot in the ID column.
  The first attempt looked for line breaks in cells, and failed because the CSV reader trims them.
- **Notes in qlease's own output.** A row whose cells do not fit their columns is text. A note can also read as part of a name or a label's value,
  so with a quorum each name must exist, and no value may be the robot's present one followed by words. Comparing whole rows would refuse older output.
  Without a quorum, the state of three replicas serves, because names never change. With fewer, every such cell is text. Looking only for trailing words missed a note of one word.
- **Superscripts.** Unicode normalization turns `n-1²` into the ID `n-12`.
- **The wrong column.** `--column ID --block-unknown` would still block database keys, so a column without any robot is refused if another column has one.
  Without a quorum nothing shows that, so a column blocks nothing.

## Departures from the first design

- qlease's own output may have IDs without a digit even without a quorum, because its status or key hash shows that the row is a robot.
- If three replicas answer, arguments are read like text, so `revoke a-1 not a-2` is refused. With fewer they cannot be told from `revoke a-1 atlas a-2`, and all three words are signed.
- A choice keeps the words that look like mistyped IDs, such as `north 0003`, so that the result still names them.

## Cost

A script must name a table's column, and must not comment its lists. `a, b and c` takes one more answer.
