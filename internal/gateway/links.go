package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

const joinedPath = classPath + "/joined"

// getLinkID identifies a link by its whole token, because an academy can issue the same claims for each class with one name.
func getLinkID(token string) uint64 {
	digest := sha256.Sum256([]byte(token))
	return binary.BigEndian.Uint64(digest[:])
}

func (g *Gateway) matchLink(ctx context.Context, request *http.Request, joinedID class.ID) ([]class.ID, error) {
	_, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	ids, err := g.config.Directory.MatchLink(ctx, request.PathValue("name"), getLinkID(token), joinedID)
	if err != nil {
		return nil, newUnavailableError(err)
	}
	return append([]class.ID{}, ids...), nil
}

func (g *Gateway) listJoinedClasses(ctx context.Context, request *http.Request) (any, error) {
	return g.matchLink(ctx, request, 0)
}

func (g *Gateway) addJoinedClass(ctx context.Context, request *http.Request) (any, error) {
	id, err := parseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	ids, err := g.matchLink(ctx, request, class.ID(id))
	if err == nil && !slices.Contains(ids, class.ID(id)) {
		err = newError(http.StatusNotFound, api.CodeNotFound, "no class has the name %q and the ID %d", request.PathValue("name"), id)
	}
	return struct{}{}, err
}
