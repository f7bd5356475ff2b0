"""What each rule for the order of service gains (journal/opening-order.md)."""
