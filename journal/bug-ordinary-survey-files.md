# A flipped Parquet bit was read as a value, and ordinary survey files were refused

**Found by** independent model testers.

| Input | Was | Cause | Now |
|---|---|---|---|
| A Parquet page with one flipped bit | 21.37 read as 29.37 | PyArrow ignores page checksums by default | They are verified |
| A quoted line break in a CSV header | Refused | The header was parsed as one line | It is a record, and row numbers stay those of a spreadsheet |
| `1e+05` as an identifier | Refused as rounded | Any exponent counted as a spreadsheet's | Read if it is R's exact form |
| `60+`, `<25k`, `£40,000 and over` | Refused as numbers with a unit | The pattern for `12 min` matched | Text, like `18-29` |
| A person file with the survey's key columns | Refused | Its identifier had to be `resident_id` | The mapping's columns serve too |
| A diary with only a header | "Column 'purpose' holds numbers" | A column without values was drafted as a number | The error names the empty file or column |

**Exponents.** R writes an exponent only where that is shorter than the plain number, and keeps all digits. A spreadsheet writes `E`, from 12 digits. But `%g` writes `2.02601e+11` for a rounded number, exactly as R does for an exact one.
So only a lower-case form below 12 digits that is shorter than the plain number is read. `%g` keeps six digits, which are never shorter there, unless they end in zeros; its other rows then stop the file.

**Header.** A title with a stray quotation mark would swallow the header if every record could span lines. Only a record that is well formed does.

**Labels.** A cell's meaning may not depend on other rows, so the labels of a column cannot vote. `3+` among numbers is still an error, now for mixing text and numbers. `1 car` still needs `text`.

**Tests.** `tests/importer/test_ordinary_files.py`, and `test_diary_without_values_is_not_reported_as_numbers`. A diary, an OpenPATH table and a person file were rewritten in 71, 70 and 40 ways, and none was misread.
