package export

import (
	"image"
	"image/color"
	"io"
	"math"
	"os"
	"slices"

	"golang.org/x/image/draw"
	"golang.org/x/image/vector"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/slideimage"
	"zuhra.academy/classroom/internal/link"
)

// capVertexCount vertices form each round end of a line.
const capVertexCount = 8

var boardChangeTypes = []string{"board", "boardChange", "draw", "pointer"}

type stroke struct {
	ID          string
	Color       uint32
	Width       float64
	IsHighlight bool
	// Each point has x, y and the pressure.
	Points [][3]uint16
}

type slide struct{ ID, Width, Height uint32 }

// boardChange is one of the page's events (web/src/shared/types.ts) with a type in boardChangeTypes.
type boardChange struct {
	logEpoch link.LogEpoch
	position float64

	Type      string
	Slide     slide
	HasGrid   bool
	Points    [][3]uint16
	Strokes   []*stroke
	Stroke    *stroke
	RemovedID string
	Inserted  *struct {
		Index  int
		Stroke *stroke
	}
}

// boardRenderer draws the shown page in the middle of picture.
type boardRenderer struct {
	in                  *inputs
	picture, background *image.RGBA
	// page is the part of picture that the page takes, and slideName the file that background shows.
	page      image.Rectangle
	slideName string
	strokes   []*stroke
	hasGrid   bool
	// pointer is visible until the position pointerEnd, unless it has no point.
	pointer    stroke
	pointerEnd float64
	// needsRedraw is set by a change that cannot be drawn on top of picture.
	needsRedraw bool
}

// writeBoard writes the board as raw video in IVF. It has a picture at each change, and otherwise one a second.
func writeBoard(output io.Writer, in *inputs) error {
	bounds := image.Rect(0, 0, boardWidth, outputHeight)
	r := &boardRenderer{in: in, picture: image.NewRGBA(bounds), background: image.NewRGBA(bounds)}
	r.applyChange(&boardChange{Type: "board"})
	changes, err := in.changes, writeIVFHeader(output, "RGBA", boardWidth, outputHeight)
	for index := 0; err == nil && float64(index) <= in.manifest.DurationSeconds*frameRate; index++ {
		position, isWritten := float64(index)/frameRate, index%frameRate == 0
		for ; len(changes) > 0 && changes[0].position <= position; changes, isWritten = changes[1:], true {
			r.applyChange(&changes[0])
		}
		if len(r.pointer.Points) > 0 && position >= r.pointerEnd {
			r.pointer.Points, isWritten = nil, true
		}
		if isWritten {
			err = writeIVFFrame(output, position, r.getPixels())
		}
	}
	return err
}

func (r *boardRenderer) applyChange(change *boardChange) {
	switch change.Type {
	case "draw":
		r.appendPoints(change.Stroke)
		return
	case "pointer":
		r.pointer = stroke{Color: class.PointerColor, Width: 2 * class.PointerRadius, IsHighlight: true, Points: change.Points}
		r.pointerEnd = change.position + class.PointerLifetime.Seconds()
		return
	case "board":
		r.strokes, r.pointer.Points = change.Strokes, nil
	case "boardChange":
		r.strokes = slices.DeleteFunc(r.strokes, func(s *stroke) bool { return s.ID == change.RemovedID })
		if inserted := change.Inserted; inserted != nil {
			r.strokes = slices.Insert(r.strokes, min(inserted.Index, len(r.strokes)), inserted.Stroke)
		}
	}
	if name := api.GetRecordingFileName(change.logEpoch, change.Slide.ID, api.FileSlide); name != r.slideName {
		r.drawBackground(name, change.Slide)
	}
	r.hasGrid, r.needsRedraw = change.HasGrid, true
}

func (r *boardRenderer) redrawPicture() {
	r.needsRedraw = false
	copy(r.picture.Pix, r.background.Pix)
	if r.hasGrid {
		r.drawGrid()
	}
	for _, s := range r.strokes {
		if s.IsHighlight {
			mask := image.NewAlpha(r.page)
			bounds := r.drawStroke(mask, s, 0)
			draw.DrawMask(r.picture, bounds, newInk(s.Color, class.HighlightOpacityPercent), image.Point{}, mask, bounds.Min, draw.Over)
		}
	}
	for _, s := range r.strokes {
		if !s.IsHighlight {
			r.drawStroke(r.picture, s, 0)
		}
	}
}

// getPixels returns picture with the pointer, which goes on a copy so that moving it redraws no stroke.
func (r *boardRenderer) getPixels() []byte {
	if r.needsRedraw {
		r.redrawPicture()
	}
	frame := *r.picture
	if len(r.pointer.Points) > 0 {
		frame.Pix = slices.Clone(frame.Pix)
		r.drawStroke(&frame, &r.pointer, 0)
	}
	return frame.Pix
}

func newInk(rgb uint32, opacityPercent int) image.Image {
	return image.NewUniform(color.NRGBA{uint8(rgb >> 16), uint8(rgb >> 8), uint8(rgb), uint8(math.MaxUint8 * opacityPercent / 100)})
}

// drawGrid draws lines of one pixel.
func (r *boardRenderer) drawGrid() {
	spacing := max(class.GridSpacing*float64(r.page.Dx())/class.PageWidth, 1)
	for distance := spacing; distance < boardWidth; distance += spacing {
		offset := int(distance)
		for _, line := range []image.Rectangle{image.Rect(offset, 0, offset+1, outputHeight), image.Rect(0, offset, boardWidth, offset+1)} {
			draw.Draw(r.picture, line.Add(r.page.Min).Intersect(r.page), newInk(class.GridColor, 100), image.Point{}, draw.Src)
		}
	}
}

func (r *boardRenderer) appendPoints(added *stroke) {
	index := slices.IndexFunc(r.strokes, func(s *stroke) bool { return s.ID == added.ID })
	if index < 0 {
		index, r.strokes = len(r.strokes), append(r.strokes, &stroke{ID: added.ID, Color: added.Color, Width: added.Width})
		r.strokes[index].IsHighlight = added.IsHighlight
	}
	s := r.strokes[index]
	s.Points = append(s.Points, added.Points...)
	r.needsRedraw = r.needsRedraw || s.IsHighlight
	if !r.needsRedraw {
		r.drawStroke(r.picture, s, len(s.Points)-len(added.Points))
	}
}

func (r *boardRenderer) drawBackground(name string, shown slide) {
	if shown.ID == 0 {
		shown = slide{Width: 16, Height: 9}
	}
	scale := min(boardWidth/float64(shown.Width), outputHeight/float64(shown.Height))
	size := image.Pt(int(scale*float64(shown.Width)), int(scale*float64(shown.Height)))
	r.slideName, r.page = name, image.Rectangle{Max: size}.Add(r.picture.Rect.Max.Sub(size).Div(2))
	draw.Draw(r.background, r.background.Rect, image.Black, image.Point{}, draw.Src)
	draw.Draw(r.background, r.page, image.White, image.Point{}, draw.Src)
	// A page without a slide has no file, nor has one whose slide no recorder has received.
	file, _ := os.ReadFile(r.in.getPath(name))
	if decoded, err := slideimage.Decode(file); err == nil {
		draw.CatmullRom.Scale(r.background, r.page, decoded, decoded.Bounds(), draw.Over, nil)
	}
}

// drawStroke draws the lines that end at the points from firstIndex, opaque, and returns their bounds.
func (r *boardRenderer) drawStroke(target draw.Image, s *stroke, firstIndex int) (drawn image.Rectangle) {
	convertPoint := func(point [3]uint16) (x, y float64) {
		return float64(r.page.Min.X) + float64(int(point[0])*r.page.Dx())/math.MaxUint16,
			float64(r.page.Min.Y) + float64(int(point[1])*r.page.Dy())/math.MaxUint16
	}
	ink := newInk(s.Color, 100)
	for index := firstIndex; index < len(s.Points); index++ {
		x0, y0 := convertPoint(s.Points[max(index-1, 0)])
		x1, y1 := convertPoint(s.Points[index])
		radius := class.GetLineWidth(s.Width, uint8(s.Points[index][2]), s.IsHighlight) * float64(r.page.Dx()) / class.PageWidth / 2
		bounds := image.Rect(int(x0), int(y0), int(x1), int(y1)).Inset(-int(radius) - 2).Intersect(r.page)
		outline, direction := vector.NewRasterizer(bounds.Dx(), bounds.Dy()), math.Atan2(y1-y0, x1-x0)
		addVertex := outline.MoveTo
		for end, center := range [][2]float64{{x1, y1}, {x0, y0}} {
			for step := range capVertexCount {
				sine, cosine := math.Sincos(direction + math.Pi*(float64(end)-0.5+float64(step)/(capVertexCount-1)))
				addVertex(float32(center[0]+radius*cosine)-float32(bounds.Min.X), float32(center[1]+radius*sine)-float32(bounds.Min.Y))
				addVertex = outline.LineTo
			}
		}
		outline.ClosePath()
		outline.Draw(target, bounds, ink, image.Point{})
		drawn = drawn.Union(bounds)
	}
	return drawn
}
