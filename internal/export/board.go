package export

import (
	"image"
	"image/color"
	"io"
	"math"
	"slices"

	"github.com/disintegration/imaging"
	"golang.org/x/image/draw"
	"golang.org/x/image/vector"
	_ "golang.org/x/image/webp" // Slides can be WebP files.

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// capVertexCount vertices form each round end of a line.
const capVertexCount = 8

var boardChangeTypes = []string{"board", "boardChange", "draw"}

type stroke struct {
	ID    string
	Color uint32
	Width float64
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
		if isWritten {
			err = writeIVFFrame(output, position, r.picture.Pix)
		}
	}
	return err
}

func (r *boardRenderer) applyChange(change *boardChange) {
	switch change.Type {
	case "draw":
		r.appendPoints(change.Stroke)
		return
	case "board":
		r.strokes = change.Strokes
	case "boardChange":
		r.strokes = slices.DeleteFunc(r.strokes, func(s *stroke) bool { return s.ID == change.RemovedID })
		if inserted := change.Inserted; inserted != nil {
			r.strokes = slices.Insert(r.strokes, min(inserted.Index, len(r.strokes)), inserted.Stroke)
		}
	}
	if name := api.GetRecordingFileName(change.logEpoch, change.Slide.ID, api.FileSlide); name != r.slideName {
		r.drawBackground(name, change.Slide)
	}
	copy(r.picture.Pix, r.background.Pix)
	for _, s := range r.strokes {
		r.drawStroke(s, 0)
	}
}

func (r *boardRenderer) appendPoints(added *stroke) {
	index := slices.IndexFunc(r.strokes, func(s *stroke) bool { return s.ID == added.ID })
	if index < 0 {
		index, r.strokes = len(r.strokes), append(r.strokes, &stroke{ID: added.ID, Color: added.Color, Width: added.Width})
	}
	s := r.strokes[index]
	s.Points = append(s.Points, added.Points...)
	r.drawStroke(s, len(s.Points)-len(added.Points))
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
	if decoded, err := imaging.Open(r.in.getPath(name), imaging.AutoOrientation(true)); err == nil {
		draw.CatmullRom.Scale(r.background, r.page, decoded, decoded.Bounds(), draw.Over, nil)
	}
}

// drawStroke draws the lines that end at the points from firstIndex.
func (r *boardRenderer) drawStroke(s *stroke, firstIndex int) {
	convertPoint := func(point [3]uint16) (x, y float64) {
		return float64(r.page.Min.X) + float64(int(point[0])*r.page.Dx())/math.MaxUint16,
			float64(r.page.Min.Y) + float64(int(point[1])*r.page.Dy())/math.MaxUint16
	}
	ink := image.NewUniform(color.RGBA{uint8(s.Color >> 16), uint8(s.Color >> 8), uint8(s.Color), math.MaxUint8})
	for index := firstIndex; index < len(s.Points); index++ {
		x0, y0 := convertPoint(s.Points[max(index-1, 0)])
		x1, y1 := convertPoint(s.Points[index])
		radius := class.GetLineWidth(s.Width, uint8(s.Points[index][2])) * float64(r.page.Dx()) / class.PageWidth / 2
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
		outline.Draw(r.picture, bounds, ink, image.Point{})
	}
}
