# K12: one JPEG made a board impossible to export

Found by an independent, model-run test of the clients. After the upload of a JPEG in RGB, `board.pdf` answered 500 for good.

**Cause.** The export passed every JPEG unchanged to fpdf, which refuses that color space.

**Fix.** Only gray and YCbCr files pass unchanged. The export converts all others, so boards that are already stored are mended too, which a
conversion at the upload would not do. fpdf also garbled a title's characters above U+FFFF, so it now gets the title in UTF-16.

**Cost.** RGB and CMYK slides are encoded once more in each export.

**Tests.** `TestRenderAcceptsAJPEGInRGB`, `TestTitleKeepsSupplementaryCharacters`.
