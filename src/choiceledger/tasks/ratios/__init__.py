"""Tables of winsorized ratios, such as shares and means."""
