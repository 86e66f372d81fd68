//! Rotates the audit log, with kube-apiserver's flags, defaults and names of files.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;
use std::time::{Duration, SystemTime};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// When the audit log is rotated, and which old files are kept.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Rotation {
    /// Megabytes at which the audit log is rotated; 0 is never
    #[arg(long, value_name = "MB", default_value_t = 100, requires = "audit_log_path", help_heading = None::<&str>)]
    audit_log_maxsize: u32,
    /// How many rotated audit logs to keep; 0 is all
    #[arg(long, value_name = "COUNT", default_value_t = 100, requires = "audit_log_path", help_heading = None::<&str>)]
    audit_log_maxbackup: usize,
    /// Days after which a rotation deletes an old audit log; 0 is never
    #[arg(long, value_name = "DAYS", default_value_t = 366, requires = "audit_log_path", help_heading = None::<&str>)]
    audit_log_maxage: u32,
}

impl Rotation {
    /// Moves the log at `path` aside if `coming_bytes` more would make it too large. A pipe, a device
    /// and a link are left alone, since somebody else manages what they lead to.
    pub(super) fn make_room(
        self,
        path: &Path,
        coming_bytes: usize,
        now: SystemTime,
    ) -> io::Result<()> {
        let about = match fs::symlink_metadata(path) {
            Ok(about) if about.is_file() => about,
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => return Ok(()),
        };
        let (length, max_bytes) = (about.len(), u64::from(self.audit_log_maxsize) << 20);
        if max_bytes == 0 || length == 0 || length + coming_bytes as u64 <= max_bytes {
            return Ok(());
        }
        let names = BackupNames::of(path);
        let backup = path.with_file_name(names.at(now));
        // A clock that was set back must not cost a file. The next write tries another name.
        if !backup.exists() {
            fs::rename(path, &backup)?;
            let created = create_like(path, &about);
            self.delete_old(&backup, &names, now).and(created)?;
        }
        Ok(())
    }

    fn delete_old(self, newest: &Path, names: &BackupNames, now: SystemTime) -> io::Result<()> {
        let mut older = Vec::new();
        for entry in fs::read_dir(newest.with_file_name("."))? {
            let name = entry?.file_name();
            let rotated = name.to_str().and_then(|name| names.time_in(name));
            if Some(&*name) != newest.file_name() {
                older.extend(rotated.map(|rotated| (rotated, name)));
            }
        }
        older.sort_unstable_by(|one, other| other.cmp(one));
        let max_age = DAY * self.audit_log_maxage;
        for (newer_files, (rotated, name)) in (1..).zip(older) {
            let is_surplus = (1..=newer_files).contains(&self.audit_log_maxbackup);
            let is_too_old = !max_age.is_zero() && rotated + max_age < now;
            if is_surplus || is_too_old {
                fs::remove_file(newest.with_file_name(name))?;
            }
        }
        Ok(())
    }
}

/// A collector that could read the old file must be able to read the new one.
fn create_like(path: &Path, old: &Metadata) -> io::Result<()> {
    let file = super::append_to(path)?;
    fchown(&file, Some(old.uid()), Some(old.gid()))?;
    file.set_permissions(old.permissions())
}

/// `audit.log` becomes `audit-2027-01-10T05-37-01.822.log`, in UTC.
struct BackupNames {
    prefix: String,
    suffix: String,
}

impl BackupNames {
    fn of(path: &Path) -> Self {
        let extension = path.extension();
        Self {
            prefix: format!("{}-", path.file_stem().unwrap_or_default().display()),
            suffix: extension.map_or_else(String::new, |it| format!(".{}", it.display())),
        }
    }

    fn at(&self, time: SystemTime) -> String {
        let time = humantime::format_rfc3339_millis(time).to_string();
        let time = time.trim_end_matches('Z').replace(':', "-");
        format!("{}{time}{}", self.prefix, self.suffix)
    }

    fn time_in(&self, name: &str) -> Option<SystemTime> {
        let time = name
            .strip_prefix(&self.prefix)?
            .strip_suffix(&self.suffix)?;
        let (date, clock) = time.split_once('T')?;
        let time = humantime::parse_rfc3339(&format!("{date}T{}Z", clock.replace('-', ":")));
        time.ok().filter(|time| self.at(*time) == name)
    }
}

#[test]
fn a_full_log_is_moved_aside_and_only_its_own_surplus_and_expired_backups_are_deleted() {
    use std::os::unix::fs::PermissionsExt;

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("audit.log");
    let others = [
        "audit-2-1970-01-01T00-00-00.000.log",
        "audit-old.log",
        "audit.log",
    ];
    for name in others {
        fs::write(directory.path().join(name), "").unwrap();
    }
    let rotation = Rotation {
        audit_log_maxsize: 1,
        audit_log_maxbackup: 2,
        audit_log_maxage: 10,
    };
    let files_after = |coming_bytes, day| {
        fs::write(&path, "a line\n").unwrap();
        fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
        (rotation.make_room(&path, coming_bytes, SystemTime::UNIX_EPOCH + DAY * day)).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o640);
        let names = fs::read_dir(directory.path()).unwrap();
        let mut names =
            Vec::from_iter(names.map(|it| it.unwrap().file_name().into_string().unwrap()));
        assert_eq!(
            names.extract_if(.., |it| others.contains(&&**it)).count(),
            3
        );
        names.sort();
        names
    };
    let backup = |day: u32| format!("audit-1970-01-{:02}T00-00-00.000.log", day + 1);
    assert_eq!(files_after(1000, 1), [""; 0]);
    assert_eq!(files_after(1 << 20, 1), [backup(1)]);
    assert_eq!(files_after(1 << 20, 1), [backup(1)]);
    assert_eq!(fs::read(&path).unwrap(), b"a line\n", "that name was taken");
    assert_eq!(files_after(1 << 20, 2), [backup(1), backup(2)]);
    assert_eq!(files_after(1 << 20, 3), [backup(2), backup(3)]);
    assert_eq!(files_after(1 << 20, 20), [backup(20)]);
}
