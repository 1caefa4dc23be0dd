use super::*;

fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let files = list_tree(directory).filter(|(_, metadata)| metadata.is_file());
    files.map(|(path, _)| (path.clone(), fs::read(directory.join(path)).unwrap())).collect()
}

#[test]
fn copy_equals_the_source_at_the_last_pass_and_ignores_later_writes() {
    let directory = tempfile::tempdir().unwrap();
    let (source, copy) = (directory.path().join("data"), directory.path().join("copy"));
    let write_file = |name: &str, text: &str| {
        fs::create_dir_all(source.join(name).parent().unwrap()).unwrap();
        fs::write(source.join(name), text).unwrap();
    };
    for name in [
        "log/0/1.log",
        "log/0/2.log",
        "log/0/3.log",
        "log/0/4.log",
        "0.heights",
        "snapshots/1/chunk",
    ] {
        write_file(name, "old");
    }
    std::thread::sleep(TIMESTAMP_RESOLUTION);
    let mirror = Mirror::new(source.clone(), copy.clone()).start_copy().unwrap();
    for name in ["log/0/4.log", "0.heights", "snapshots/2/chunk"] {
        write_file(name, "new");
    }
    fs::remove_dir_all(source.join("snapshots/1")).unwrap();
    mirror.finish_copy().unwrap();
    let expected_files = read_files(&source);
    for name in ["log/0/2.log", "log/0/4.log", "0.heights"] {
        write_file(name, "later");
    }
    assert_eq!(read_files(&copy), expected_files);
    assert!(!copy.join("snapshots/1").exists());
    assert_eq!(fs::metadata(copy.join("log/0/1.log")).unwrap().nlink(), 2);
}
