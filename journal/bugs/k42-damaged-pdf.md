# K42: a PDF that is damaged in part went unnoticed

**Found in** [this journal](../decisions/repeated-taps.md) (J36).

**Symptom.** A slide lacked text or showed a garbled picture, and the teacher was not told.

**Cause.** PDF.js renders what it can read. It ignores the checksums of compressed streams, and by its source resolves a failed rendering even
with `stopAtErrors`.

**Fix.** After the pages are added, the PDF worker reports whether PDF.js warned of skipped content, or a compressed stream fails its
checksum. The teacher then gets a notice that names the file.

Overwriting 32 bytes at 120 evenly spaced offsets of two printed pages changed or prevented the rendering 106 times:

| Detector | Reported |
|---|---|
| Errors, blank pages and warnings of PDF.js, the first attempt | 28 |
| With the checksums too | 102 |

One miss was a warning that is now matched. The other three were inside a JPEG image, which has no checksum. That remains a known issue, and has no
complete fix: the test's damaged quantization table is a valid one, so the same bytes are also an intact file of another picture.

Damage to the scan data often breaks its structure, though. PDF.js warns of a wrong number of blocks, and the build now adds a check for a baseline block with over 64 coefficients.
Of 200 offsets in two generated pictures, the misses fell from 61 to 34 with 32 overwritten bytes, from 2 to 1 with 512 zeros, and from 121 to 116 with one flipped bit.
By its source, PDF.js gave the images to Firefox's and Safari's own decoder where there is one, which reports nothing. It no longer does; Safari was not run.
An independent, model-run test found intact files reported for a fill byte before a marker. That warning is now ignored.

Only PDF.js has an encrypted file's streams, and no API for them. The build therefore adds one call to its parser, and fails if an update changes that statement.
A second PDF library for the decryption would be far more code. Of nine AES files from qpdf, exactly the three damaged ones were reported.

**Cost.** The worker reads and decompresses the file once more.

**Tests.** `web/test/slide-upload.test.ts`, `web/test/damaged-jpeg.test.ts`.

Excusing fill bytes caused a regression, which a model-run test showed: an image that was overwritten with 0xFF from a restart marker onward was no longer reported.
The warning had caught that only by accident, because PDF.js accepts any scan that ends at a restart interval. The build now adds a check that a scan has all of its blocks.
A first version excused a scan that ends with a corrected height, but a model-run test showed that PDF.js ignores that height there, and renders the image wrongly.
The same test erased the last of three scans, which is still not reported.
