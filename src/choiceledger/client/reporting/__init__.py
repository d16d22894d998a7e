"""Results and status as text, tables, plots, reports and exports."""
