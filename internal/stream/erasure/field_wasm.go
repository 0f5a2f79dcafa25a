package erasure

// The library has no SIMD kernels for WebAssembly, and its tables and imports would be a fifth of a phone's download.
var field = newTableField()

func invertElement(element byte) byte { return field.invertElement(element) }
