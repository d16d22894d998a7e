"""The leader's side of a query: node sessions, rounds, planners and mask shares."""
