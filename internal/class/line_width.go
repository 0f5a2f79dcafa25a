package class

import "math"

// GetLineWidth returns the width at which a stroke is drawn at a point, in the units of PageWidth. Half pressure gives strokeWidth.
func GetLineWidth(strokeWidth float64, pressure uint8) float64 {
	return max(1.5, strokeWidth*(0.3+1.4*float64(pressure)/math.MaxUint8))
}
