// Package suite checks Tidemark against unmodified outside programs. Run it with compat/run.
package suite
