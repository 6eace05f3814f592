package node

import "github.com/ark-registry/ark/internal/core/desk"

// StoreBooksWith has the desk store its books before it sends claims that a sponsor may have to pay for. It calls store in the background.
func (n *Node) StoreBooksWith(store func(desk.Books) error) { n.desk.StoreBooksWith(store) }
