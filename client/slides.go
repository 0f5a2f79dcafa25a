package client

import (
	"context"
	"errors"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// BoardSetSlide is the BoardOperationKind of the event that SetSlide and RemoveSlide cause.
const BoardSetSlide = class.BoardSetSlide

// ErrNoGateway is the error of SetSlide, RemoveSlide and EndClass on a client that Connect has created.
var ErrNoGateway = errors.New("the client has no gateway URL and token, because it was not created by Join")

// SetSlide uploads file, a JPEG, PNG or WebP image, as the slide of page, and returns once that is durable.
// The page keeps its strokes. Only the teacher may call it. A refusal is a
// *GatewayError, and repeating the call is safe.
func (c *Client) SetSlide(ctx context.Context, page uint16, file []byte) (Slide, error) {
	var stored api.Slide
	err := c.callGateway(ctx, func(gateway *api.Client) (err error) {
		stored, err = gateway.SetSlideByID(ctx, c.GetClass().Name, c.GetClass().ID, page, file)
		return err
	})
	return Slide{ID: stored.ID, Width: stored.Width, Height: stored.Height}, err
}

// AddSlide is SetSlide for a page that the board does not have yet. If another device has created page meanwhile, it fails with
// the code "page_taken", where SetSlide could put a hidden slide on the page that students see.
func (c *Client) AddSlide(ctx context.Context, page uint16, file []byte) (Slide, error) {
	var stored api.Slide
	err := c.callGateway(ctx, func(gateway *api.Client) (err error) {
		stored, err = gateway.AddSlide(ctx, c.GetClass().Name, c.GetClass().ID, page, file)
		return err
	})
	return Slide{ID: stored.ID, Width: stored.Width, Height: stored.Height}, err
}

// RemoveSlide is SetSlide with no image.
func (c *Client) RemoveSlide(ctx context.Context, page uint16) error {
	return c.callGateway(ctx, func(gateway *api.Client) error {
		return gateway.RemoveSlide(ctx, c.GetClass().Name, c.GetClass().ID, page)
	})
}
