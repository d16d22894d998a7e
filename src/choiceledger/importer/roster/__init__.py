"""Enrols residents, and checks that an import loses none of them or of their diaries."""
