package gateway

import (
	"bytes"
	"context"
	"image"
	"image/png"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floorclient"
	"zuhra.academy/classroom/internal/join"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/slideimage"
)

// WriteSlide treats page 7 as over the class's limit.
func (d *fakeDirectory) WriteSlide(_ context.Context, _ link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error) {
	if write.Page == 7 {
		return floor.SlideProgress{}, floorclient.RefusedError{Refusal: class.RefusalBoardFull}
	}
	return floor.SlideProgress{ID: 1, StoredSize: write.Offset + len(write.Data)}, nil
}

func TestSlideUploadIsAuthorizedAndValidated(t *testing.T) {
	f := newFixture(t)
	var file bytes.Buffer
	if err := png.Encode(&file, image.NewGray(image.Rect(0, 0, 16, 9))); err != nil {
		t.Fatal(err)
	}
	teacher := f.signToken("physics", auth.RoleTeacher)
	for _, upload := range []struct {
		token, className string
		page             uint16
		file             []byte
		code, message    string
	}{
		{teacher, "physics", 0, file.Bytes(), "", ""},
		{f.api.AdminToken, "physics", class.MaxPageCount - 1, file.Bytes(), "", ""},
		{"", "physics", 0, file.Bytes(), join.CodeInvalidToken, "Bearer"},
		{f.signToken("physics", auth.RoleStudent), "physics", 0, file.Bytes(), join.CodeForbidden, "role student"},
		{f.signToken("physics", auth.RoleModerator), "physics", 0, file.Bytes(), join.CodeForbidden, "role moderator"},
		{f.signToken("chemistry", auth.RoleTeacher), "physics", 0, file.Bytes(), join.CodeForbidden, `"chemistry"`},
		{f.api.AdminToken, "chemistry", 0, file.Bytes(), join.CodeNotFound, `"chemistry"`},
		{teacher, "physics", class.MaxPageCount, file.Bytes(), join.CodeInvalidRequest, "page is"},
		{teacher, "physics", 0, file.Bytes()[:40], join.CodeInvalidRequest, "damaged png"},
		{teacher, "physics", 0, make([]byte, slideimage.MaxFileSize+1), join.CodeTooLarge, "25 MiB"},
		{teacher, "physics", 7, file.Bytes(), join.CodeRefused, "128 MiB"},
	} {
		api := join.Client{GatewayURL: f.api.GatewayURL, AdminToken: upload.token}
		slide, err := api.SetSlide(t.Context(), upload.className, upload.page, upload.file)
		if upload.code == "" && (err != nil || slide != join.Slide{ID: 1, Width: 16, Height: 9, Size: file.Len()}) {
			t.Errorf("slide = %+v, error = %v", slide, err)
		}
		if upload.code != "" && (getErrorCode(err) != upload.code || !strings.Contains(err.Error(), upload.message)) {
			t.Errorf("error = %v, expected code %s and %q", err, upload.code, upload.message)
		}
	}
}
