//go:build !wasm

package erasure

import "github.com/klauspost/reedsolomon"

// field has the library's SIMD kernels.
var field reedsolomon.LowLevel

func invertElement(element byte) byte { return reedsolomon.Inv(element) }
