// Generate compiles the API's .proto files into ./pb, so that nobody needs protoc and no generated
// code is kept in the repository.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"

	"github.com/bufbuild/protocompile"
	gengo "google.golang.org/protobuf/cmd/protoc-gen-go/internal_gengo"
	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/pluginpb"
)

func main() {
	// A file comes after those that it imports.
	names := []string{"meridian/v1/types.proto", "meridian/v1/operations.proto", "meridian/v1/feed.proto", "meridian/v1/ledger.proto", "meridian/v1/admin.proto"}
	compiler := protocompile.Compiler{Resolver: &protocompile.SourceResolver{ImportPaths: []string{"../../proto"}}}
	files, err := compiler.Compile(context.Background(), names...)
	must(err)

	request := &pluginpb.CodeGeneratorRequest{FileToGenerate: names}
	options := "paths=source_relative"
	for _, file := range files {
		request.ProtoFile = append(request.ProtoFile, protodesc.ToFileDescriptorProto(file))
		options += ",M" + file.Path() + "=meridian/checkers/audit/pb"
	}
	request.Parameter = proto.String(options)
	plugin, err := protogen.Options{}.New(request)
	must(err)
	for _, file := range plugin.Files {
		gengo.GenerateFile(plugin, file)
	}
	must(os.MkdirAll("pb", 0o755))
	for _, file := range plugin.Response().File {
		must(os.WriteFile(filepath.Join("pb", filepath.Base(file.GetName())), []byte(file.GetContent()), 0o644))
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
