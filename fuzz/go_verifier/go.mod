module tidemark/fuzz/go_verifier

go 1.26.8
