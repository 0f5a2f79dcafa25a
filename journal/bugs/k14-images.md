# K14, in part: one image or export exhausted or blocked a gateway

Found by independent, model-run tests of the clients and of the code against its libraries' source.

| Symptom | Cause | Fix |
|---|---|---|
| A PNG of 1 by 49,000,000 pixels took 3.2 GiB | Scaling allocates weights for each row | A side has at most 65,535 pixels |
| Two JPEGs with 50,000 scans blocked all uploads | The decoder visits every block for each scan, and cannot be canceled | At most 32 scans |
| An empty class's PDF waited 50 s for another class's | One slot was held through the conversion of all slides | Classes take turns for each slide, and hold the slot only to read the board and to assemble the file |

Counting the bytes `FF DA` would refuse a phone's photo with a video after its end, so the count follows the segments. A second slot for small boards
would still let one large board delay another, and temporary files would give gateways a disk to manage.

**Cost.** An export reads its board twice. A gateway holds up to 1,536 converted slides instead of 1,024, and exports wait beyond that.

**Tests.** `TestSmallFileThatCausesMuchWorkIsRefused`, `TestExportDoesNotWaitForAnotherClassSlides`.
