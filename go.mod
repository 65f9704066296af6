module github.com/tollgate-relay/tollgate

go 1.26.8
