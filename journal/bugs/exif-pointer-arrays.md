# Two small PNG files blocked every class's uploads

**Found by** an independent, model-run test of the connectors. The fix of rotated slides had introduced it.

**Cause.** `imagemeta` follows every element of an array of directory pointers, whatever tags the caller selects: 655 million tags in a file of 778 KiB.

**Fix.** Tags of over four bytes are skipped, so each kind of directory is read once. The library's timeout would have left its goroutine running.

**Cost.** None.

**Test.** `TestEXIFPointerArrayDoesNotMultiplyTheWork`.
