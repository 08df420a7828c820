//! The top-level modules of the crate form layers: none imports itself through others.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

type ImportGraph = BTreeMap<String, BTreeSet<String>>;

#[test]
fn top_level_modules_have_no_import_cycle() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut sources = BTreeMap::<String, String>::new();
    for entry in fs::read_dir(source_directory).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap().to_owned();
        sources.entry(module).or_default().push_str(&read_source(&path));
    }
    let graph = build_import_graph(&sources);
    assert!(graph["node"].contains("replica"), "the parser found no imports: {graph:?}");
    assert_eq!(find_cyclic_imports(graph), ImportGraph::new());
}

#[test]
fn cycle_through_a_grouped_reexport_is_found() {
    let sources = [
        ("lib", "pub use first::{First, Other};"),
        ("first", "use crate::second::Second; use crate::leaf::Leaf;"),
        ("second", "use crate::{leaf::Leaf, Other};"),
        ("root", "fn run() { crate::first::run() }"),
        ("leaf", ""),
    ];
    let sources = BTreeMap::from(sources.map(|(name, text)| (name.to_owned(), text.to_owned())));
    let cycle = find_cyclic_imports(build_import_graph(&sources));
    assert_eq!(Vec::from_iter(cycle.keys()), ["first", "second"]);
}

/// Returns the code of the file or directory at `path`, without comment lines.
fn read_source(path: &Path) -> String {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.map(|entry| read_source(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.split_inclusive('\n').filter(|line| !line.trim_start().starts_with("//")).collect()
}

fn split_identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|identifier| !identifier.is_empty())
}

fn build_import_graph(sources: &BTreeMap<String, String>) -> ImportGraph {
    let mut modules_by_name = BTreeMap::from_iter(sources.keys().map(|name| (&**name, &**name)));
    for reexport in sources["lib"].split(" use ").skip(1) {
        let mut names = split_identifiers(reexport.split(';').next().unwrap());
        let module = names.next().unwrap();
        modules_by_name.extend(names.map(|name| (name, module)));
    }
    let mut graph = ImportGraph::new();
    for (module, source) in sources {
        for path in source.split("crate::").skip(1) {
            let name_count = if path.starts_with('{') { usize::MAX } else { 1 };
            let names = split_identifiers(path.split(';').next().unwrap()).take(name_count);
            let imports = names.filter_map(|name| Some((*modules_by_name.get(name)?).to_owned()));
            graph.entry(module.clone()).or_default().extend(imports.filter(|name| name != module));
        }
    }
    graph
}

/// Removes the modules without imports or without importers, until only cycles remain.
fn find_cyclic_imports(mut graph: ImportGraph) -> ImportGraph {
    loop {
        let previous = graph.clone();
        graph.retain(|module, imports| {
            imports.retain(|import| previous.contains_key(import));
            !imports.is_empty() && previous.values().any(|imports| imports.contains(module))
        });
        if graph == previous {
            return graph;
        }
    }
}
