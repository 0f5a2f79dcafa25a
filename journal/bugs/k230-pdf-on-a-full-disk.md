# K230: A gateway with a full disk answered every request for a PDF with 500

An independent, model-run test of [K129](k129-gateway-reads.md)'s fix filled a gateway's data disk. Even a PDF of one stroke failed, and the error gave students the server's path.

That fix had moved the PDFs that are being sent to disk. A PDF that the disk refuses now stays in memory, up to 256 MiB for the gateway. Beyond that, the request gets 503 without a path.
Keeping all PDFs in memory would bring K129 back.

`TestPDFsStayWithinBoundedMemoryIfTheDiskRefusesThem` shows it.
