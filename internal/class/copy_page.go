package class

import "iter"

// CopyPage returns a board that shows the current page of source with strokes, which may have any length. It has the layout of source,
// no other page's content, and the draws of strokes as its undo history. As a method, it would be part of the Go client's API.
func CopyPage(source *Board, strokes iter.Seq[*Stroke]) Board {
	target := Board{CurrentPage: source.CurrentPage}
	CopyLayout(&target, source)
	target.addPages(source.CurrentPage)
	copied := &target.pages[source.CurrentPage]
	copied.slide = source.GetSlide(source.CurrentPage)
	for stroke := range strokes {
		target.drawStroke(copied, &BoardOperation{
			StrokeID: stroke.ID, Color: stroke.Color, Width: stroke.Width, IsHighlight: stroke.IsHighlight, Points: stroke.Points,
		})
	}
	return target
}
