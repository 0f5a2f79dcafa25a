package config

import (
	"os"
	"slices"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
)

// ParseDocument returns the cluster file at path with its comments, for a command to edit.
func ParseDocument(path string) (*ast.File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseBytes([]byte(invisibleCharacters.Replace(string(data))), parser.ParseComments)
	if err != nil {
		return nil, err
	}
	// The library's path operations panic on an empty document.
	file.Docs = slices.DeleteFunc(file.Docs, func(document *ast.DocumentNode) bool { return document.Body == nil })
	for _, document := range file.Docs {
		ast.Walk(flowCommentMover{}, document)
	}
	return file, nil
}

// SelectContent returns the last document of a file from ParseDocument. Edits of the result change file too. Comments before
// the first "---" form a document of their own, on which the library's path operations fail.
func SelectContent(file *ast.File) *ast.File {
	return &ast.File{Docs: file.Docs[max(len(file.Docs)-1, 0):]}
}

// flowCommentMover is a visitor that moves the comments inside a flow collection behind its closing bracket. The library prints
// such a collection on one line, where an inner comment would hide the rest of it.
type flowCommentMover struct {
	// collection is the outermost flow collection around the visited nodes, or nil.
	collection ast.Node
}

func (mover flowCommentMover) Visit(node ast.Node) ast.Visitor {
	if node == nil || node.Type() == ast.CommentType {
		return nil
	}
	if mover.collection == nil {
		mapping, isMapping := node.(*ast.MappingNode)
		sequence, isSequence := node.(*ast.SequenceNode)
		if isMapping && mapping.IsFlowStyle || isSequence && sequence.IsFlowStyle {
			mover.collection = node
		}
		return mover
	}
	if group := node.GetComment(); group != nil {
		if earlier := mover.collection.GetComment(); earlier != nil {
			group.Comments = slices.Concat(earlier.Comments, group.Comments)
		}
		// SetComment never fails.
		_, _ = node.SetComment(nil), mover.collection.SetComment(group)
	}
	return mover
}
