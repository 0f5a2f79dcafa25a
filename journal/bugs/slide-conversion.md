# Slides were small or had other colors, without a warning

All figures are measured in Chromium.

- An SVG image with only a `viewBox` of 1600 × 900 became 267 × 150 pixels, because no image was enlarged. Vector images are now scaled like PDF pages, which gives 1979 × 1112.
- PDF.js loads its color converter and CMYK profile with `XMLHttpRequest`, and the worker observed only `fetch`. It now observes both, and a 404 for a font or a decoder is a failure too.
- K42 is now a documented limit. JPEG has no checksum, so a damaged image that is still valid cannot be distinguished from an intact one.
- PDF.js 5.6 drew Latin letters for a Japanese font without a FontDescriptor, and a blank slide for a gray image with an RGB profile. Version 6.5 draws both. Its package declares Node 22, so `npm ci` warns on Node 20, where only the tests run it.
- The renderer's own failures were reported as damage. They now have their own message. A test of that message showed that an undecodable inline image caused none.

Twelve exports of LibreOffice (Writer, PDF/A, Draw), Graphviz, Cairo, Ghostscript (CMYK, gray scan) and img2pdf (CCITT, JPEG 2000, CMYK and progressive JPEG) were added as slides.
In a model's visual comparison with pdftoppm, no PDF lacked content or got a false warning. The halftone photo of the CCITT scan shows moiré.
A JPEG with arithmetic coding is omitted, with a warning.
