//! Groups keys by the kind of object that they hold.

/// `/registry/pods/`, or for a kind in a group `/registry/example.com/widgets/`.
pub fn directory_of(key: &[u8]) -> &[u8] {
    let directories = || {
        key.split_inclusive(|&byte| byte == b'/')
            .filter(|it| it.ends_with(b"/"))
    };
    let is_in_group = directories().nth(2).is_some_and(|it| it.contains(&b'.'));
    let depth = if is_in_group { 4 } else { 3 };
    &key[..directories().take(depth).map(<[u8]>::len).sum()]
}
