package class

import (
	"math"
	"time"
)

// What every renderer of a page agrees on. From the bottom, a page has its slide, its grid, its highlights and its other strokes.
const (
	// GridSpacing, GridLineWidth and PointerRadius are in the units of PageWidth. The grid starts at the top left corner.
	GridSpacing   = 50
	GridLineWidth = 2
	PointerRadius = 12
	GridColor     = 0xC9D6E3
	PointerColor  = 0xFF1744
	// HighlightOpacityPercent applies to a highlight as a whole. It has the stroke's width at any pressure.
	HighlightOpacityPercent = 40
	// PointerLifetime is how long the pointer stays visible after a BoardPoint.
	PointerLifetime = 2 * time.Second
)

// GetLineWidth returns the width at which a stroke is drawn at a point, in the units of PageWidth. Half pressure gives strokeWidth.
func GetLineWidth(strokeWidth float64, pressure uint8, isHighlight bool) float64 {
	if isHighlight {
		return strokeWidth
	}
	return max(1.5, strokeWidth*(0.3+1.4*float64(pressure)/math.MaxUint8))
}
