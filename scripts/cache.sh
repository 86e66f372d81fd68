#!/usr/bin/env bash
# Sourced by the installers. Keeps what does not depend on the commit in the user's cache directory, which is safe to delete.
shopt -s inherit_errexit

# Prints the cache's place for NAME. Standard input is the key: all that the contents depend on.
cache_path() {
    echo "${XDG_CACHE_HOME:-$HOME/.cache}/tidemark/$1-$(sha256sum | cut -c1-16)"
}

# cached NAME COMMAND.. prints the same path, once COMMAND has made a directory there. The command gets the path as its last argument.
# What an interrupted command has left is made again.
cached() (
    directory=$(cache_path "$1")
    mkdir -p "$(dirname "$directory")"
    exec {lock}>"$directory.lock"
    flock "$lock"
    if [[ ! -e $directory/.complete ]]; then
        rm -rf "$directory"
        "${@:2}" "$directory" >&2
        touch "$directory/.complete"
    fi
    echo "$directory"
)

# Prints the directory that has the programs of these packages of conda-forge.
conda_programs() {
    local prefix
    # Installers run side by side, and micromamba has one directory for all its downloads.
    prefix=$(cached conda flock "$(cache_path micromamba </dev/null).lock" \
        micromamba create --quiet --yes --override-channels --channel conda-forge "$@" --prefix <<<"$*")
    echo "$prefix/bin"
}
