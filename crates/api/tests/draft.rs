//! Nothing is built from `proto/draft`, so this keeps it in step with the messages that it imports.

#[test]
fn the_draft_of_operations_compiles() {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../../proto");
    let files = protox::compile(["draft/operations.proto"], [root]).unwrap().file;
    assert!(files.iter().flat_map(|file| &file.service).any(|it| it.name() == "Operations"));
}
