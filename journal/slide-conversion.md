# Slides were small or had other colors, without a warning

All figures are measured in Chromium.

- An SVG image with only a `viewBox` of 1600 × 900 became 267 × 150 pixels, because no image was enlarged. Vector images are now scaled like PDF pages, which gives 1979 × 1112.
- PDF.js loads its color converter and CMYK profile with `XMLHttpRequest`, and the worker observed only `fetch`. It now observes both, and a 404 for a font or a decoder is a failure too.
- K42 is now a documented limit. JPEG has no checksum, so a damaged image that is still valid cannot be distinguished from an intact one.
