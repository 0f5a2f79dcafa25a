package gateway

import (
	"bytes"
	"image"
	"image/png"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/slideimage"
)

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
		{"", "physics", 0, file.Bytes(), api.CodeInvalidToken, "Bearer"},
		{f.signToken("physics", auth.RoleStudent), "physics", 0, file.Bytes(), api.CodeForbidden, "role student"},
		{f.signToken("physics", auth.RoleModerator), "physics", 0, file.Bytes(), api.CodeForbidden, "role moderator"},
		{f.signToken("chemistry", auth.RoleTeacher), "physics", 0, file.Bytes(), api.CodeForbidden, `"chemistry"`},
		{f.api.AdminToken, "chemistry", 0, file.Bytes(), api.CodeNotFound, `"chemistry"`},
		{teacher, "physics", class.MaxPageCount, file.Bytes(), api.CodeInvalidRequest, "page is"},
		{teacher, "physics", 0, file.Bytes()[:40], api.CodeInvalidRequest, "damaged png"},
		{teacher, "physics", 0, make([]byte, slideimage.MaxFileSize+1), api.CodeTooLarge, "25 MiB"},
		{teacher, "physics", 7, file.Bytes(), api.CodeRefused, "128 MiB"},
	} {
		apiClient := api.Client{GatewayURL: f.api.GatewayURL, AdminToken: upload.token}
		slide, err := apiClient.SetSlide(t.Context(), upload.className, upload.page, upload.file)
		if upload.code == "" && (err != nil || slide != api.Slide{ID: 1, Width: 16, Height: 9, Size: file.Len()}) {
			t.Errorf("slide = %+v, error = %v", slide, err)
		}
		if upload.code != "" && (getErrorCode(err) != upload.code || !strings.Contains(err.Error(), upload.message)) {
			t.Errorf("error = %v, expected code %s and %q", err, upload.code, upload.message)
		}
	}
}
