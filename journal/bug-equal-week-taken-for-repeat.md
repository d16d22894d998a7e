# A week that equalled another was taken for a repeat

Found by the project's developers.

**How it showed.** Without identifiers or dates, `week2.csv` added nothing for a commuter whose rows equalled those of
`week1.csv`, even if all other residents' rows were new.

**Cause.** Each diary was judged alone, and [the store knew no file names](bug-two-growing-exports-refused.md).

**Fix.** The whole file is the evidence. Equal undated rows are repeats only if the file is a longer export (it has
every trip that the overlapped files have for its residents, of which a tenth occur only once in their diary, and more), or if it returns under its name and starts no
new period for anyone. A copy or excerpt also passes if over 200 of its trips differ from all others of their diaries, which a
week of habits does not. Otherwise the import stops.

A tester found that `trips.week1.csv` and `trips.week2.csv` counted as one name. Only the suffixes of formats are ignored now.

A copy may have a tenth of habitual rows, since the 39 equal rows among London's 26,320 had stopped its copy. A store of an earlier
release has no names, so any file may repeat it, unless nearly all of the repeated rows are habitual.

**Rejected.** Adding the rows would double a renamed copy. Refusing every new name would stop cumulative exports.
Refusing every renamed copy stopped an ordinary second import of 2,000 distinct trips.

**Cost.** A small or habitual file's renamed copy or excerpt needs `verified`. A file that is overwritten with the same rows is the same
input as a repeated command, and stays a repeat. Commuters' undated exports that grow under new names need `verified`: a seeded
test showed that a busier week looks the same.

**Test.** `test_week_that_may_equal_another_is_refused` in `tests/importer/test_overlapping_files.py`.
