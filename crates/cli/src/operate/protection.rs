//! The lines of `meridian status` that say what protects each machine against being restored.

use std::collections::BTreeMap;

/// From each process's name, and its protection if it has answered.
pub fn describe<'a>(processes: impl Iterator<Item = (&'a String, &'a Option<String>)>) -> String {
    let mut names = BTreeMap::<_, Vec<_>>::new();
    for (name, protection) in processes {
        protection.iter().for_each(|it| names.entry(it).or_default().push(name.as_str()));
    }
    let is_uniform = names.len() == 1;
    let line = |(protection, names): (&String, Vec<_>)| {
        let whom = if is_uniform { "every process that answers".into() } else { names.join(", ") };
        let what = match protection.as_str() {
            "never" => "only the cluster file's `restores = \"never\"`",
            named => named,
        };
        format!("Protection against restores, for {whom}: {what}.\n")
    };
    names.into_iter().map(line).collect()
}

#[test]
fn processes_are_named_only_where_their_protections_differ() {
    let of = |protections: [Option<&str>; 3]| {
        let protections = protections.map(|it| it.map(String::from));
        describe(["a", "b", "c"].map(String::from).iter().zip(&protections))
    };
    assert_eq!(
        of([Some("vmclock"), None, Some("vmclock")]),
        "Protection against restores, for every process that answers: vmclock.\n"
    );
    assert_eq!(
        of([Some("vmclock"), Some("bare-metal"), Some("vmclock")]),
        "Protection against restores, for b: bare-metal.\n\
         Protection against restores, for a, c: vmclock.\n"
    );
}
