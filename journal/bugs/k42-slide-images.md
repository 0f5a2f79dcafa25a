# K42, in part: slides were rotated or gray

Found by independent, model-run tests of the clients and of the code against its libraries' source.

**Cause.** `imaging` reads the EXIF orientation of a JPEG only, and the conversion then dropped the tag of a PNG or WebP. The samples of a lossy WebP
have a limited range, which only the PDF export expanded, and only without alpha.

**Fix.** Uploads and exports share one `Decode`, which does both. It reads the tag with `bep/imagemeta`. The first version left JPEGs to `imaging`,
which an independent, model-run test of the fix showed to miss EXIF data after an XMP segment.
That library misses a WebP's tag after the prefix `Exif\0\0`, which some encoders write, so it is given only the chunk's TIFF structure.

**Cost.** One more dependency. Slides that were converted earlier stay as they are.

**Tests.** `TestPNGIsTurnedUpright`, `TestWebPIsTurnedUprightWithOrWithoutAnEXIFPrefix`, `TestConvertedLossyWebPStaysWhite`.
