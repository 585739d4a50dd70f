//! Checks the direction of the dependencies between the workspace's crates.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// Returns whether the crate in directory `source` may depend on the one in directory `target`.
fn is_dependency_allowed(source: &Path, target: &Path, is_dev_dependency: bool) -> bool {
    if !source.starts_with("crates") {
        return true;
    }
    if is_dev_dependency && (target.starts_with("crates") || target.starts_with("testing/fixtures"))
    {
        return true;
    }
    let allowed_directories: &[&str] = match source.iter().nth(1).unwrap().to_str().unwrap() {
        "qlease" if is_dev_dependency => &["testing"],
        "qlease" | "simulator" => &["crates"],
        "protocol" => &[],
        // The proxy is a robot to gateways, and a client to replicas.
        "proxy" => &[
            "crates/protocol",
            "crates/platform",
            "crates/robot",
            "crates/operator/client",
        ],
        _ => &["crates/protocol", "crates/platform"],
    };
    source.parent() == target.parent()
        || allowed_directories
            .iter()
            .any(|directory| target.starts_with(directory))
}

#[test]
fn product_crates_depend_only_on_their_own_and_lower_layers() {
    let output = Command::new(env!("CARGO"))
        .args(["metadata", "--no-deps", "--offline", "--format-version=1"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let root = metadata["workspace_root"].as_str().unwrap();
    let get_relative_path = |path: &Value| {
        Some(
            Path::new(path.as_str()?)
                .strip_prefix(root)
                .unwrap()
                .to_owned(),
        )
    };
    let (mut dependency_count, mut violations) = (0, Vec::new());
    for package in metadata["packages"].as_array().unwrap() {
        let manifest_path = get_relative_path(&package["manifest_path"]).unwrap();
        let source = manifest_path.parent().unwrap();
        for dependency in package["dependencies"].as_array().unwrap() {
            let Some(target) = get_relative_path(&dependency["path"]) else {
                continue;
            };
            dependency_count += usize::from(source.starts_with("crates"));
            if !is_dependency_allowed(source, &target, dependency["kind"] == "dev") {
                violations.push(format!(
                    "{} depends on {}",
                    source.display(),
                    target.display()
                ));
            }
        }
    }
    assert!(dependency_count > 0, "no dependency found under crates/");
    assert!(violations.is_empty(), "{violations:#?}");
}
