package api

import (
	"context"
	"fmt"
	"net/http"

	"zuhra.academy/classroom/internal/class"
)

// Slide is the reply to PUT /v1/classes/NAME/pages/PAGE/slide. It describes the image as it is stored.
type Slide struct {
	ID     class.SlideID `json:"id"`
	Width  uint16        `json:"width"`
	Height uint16        `json:"height"`
	Size   int           `json:"size"`
}

func (c *Client) getSlidePath(className string, id class.ID, page uint16) string {
	path := fmt.Sprintf("%s/%s/pages/%d/slide?id=%d&session=%d", ClassesPath, escapeSegment(className), page, id, c.TeacherSession)
	if c.IsTablet {
		path += "&is_tablet=true"
	}
	return path
}

// SetSlide stores file, a JPEG, PNG or WebP image, as the slide of page. AdminToken may be the teacher's token.
func (c *Client) SetSlide(ctx context.Context, className string, page uint16, file []byte) (Slide, error) {
	return c.SetSlideByID(ctx, className, 0, page, file)
}

// SetSlideByID is SetSlide that spares another class with className, unless id is 0.
func (c *Client) SetSlideByID(ctx context.Context, className string, id class.ID, page uint16, file []byte) (slide Slide, err error) {
	err = c.sendBytes(ctx, http.MethodPut, c.getSlidePath(className, id, page), "application/octet-stream", file, &slide)
	return slide, err
}

// AddSlide is SetSlideByID for a new page. It fails with CodePageTaken if another device has created page.
func (c *Client) AddSlide(ctx context.Context, className string, id class.ID, page uint16, file []byte) (slide Slide, err error) {
	err = c.sendBytes(ctx, http.MethodPut, c.getSlidePath(className, id, page)+"&is_new=true", "application/octet-stream", file, &slide)
	return slide, err
}

// RemoveSlide is SetSlideByID with no image.
func (c *Client) RemoveSlide(ctx context.Context, className string, id class.ID, page uint16) error {
	return c.sendRequest(ctx, http.MethodDelete, c.getSlidePath(className, id, page), nil, &struct{}{})
}
