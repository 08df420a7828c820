use proptest::prelude::*;

use super::*;

fn read_rows(bytes: impl Into<Vec<u8>>) -> Result<Vec<String>, BulkError> {
    read_rows_requiring(&["id"], bytes)
}

/// Formats each row as `line:id/amount`, or `line:error`.
fn read_rows_requiring(
    required_names: &'static [&str],
    bytes: impl Into<Vec<u8>>,
) -> Result<Vec<String>, BulkError> {
    let required_integer_name = Some("net_amount");
    let ignored_names = vec!["memo".to_owned()];
    let (names, asset_codes) = (&["id", "net_amount", "asset"], vec!["XTS".to_owned()]);
    let columns = Columns {
        names,
        required_names,
        required_integer_name,
        kinds_without_integer: &[],
        ignored_names,
        asset_codes,
    };
    format_rows(columns, bytes)
}

fn read_payment_rows(text: &str) -> Result<Vec<String>, BulkError> {
    let columns = Columns {
        names: &["id", "amount", "asset", "kind", "parent", "keep", "max_amount", "code", "memo"],
        required_names: &["id", "amount", "asset"],
        required_integer_name: Some("amount"),
        kinds_without_integer: &["sweep", "capture", "void", "refund"],
        ignored_names: Vec::new(),
        asset_codes: vec!["XTS".to_owned()],
    };
    format_rows(columns, text)
}

fn format_rows(columns: Columns, bytes: impl Into<Vec<u8>>) -> Result<Vec<String>, BulkError> {
    let mut reader = RowReader::new(Cursor::new(bytes.into()), columns)?;
    let mut rows = Vec::new();
    while let Some(row) = reader.read_row()? {
        let [id, amount] = [0, 1].map(|column| row.get_text(column).unwrap_or_default());
        let content = row.error.as_ref().map_or(format!("{id}/{amount}"), ToString::to_string);
        rows.push(format!("{}:{content}", row.line));
    }
    Ok(rows)
}

fn encode_utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn spreadsheet_spellings_give_the_clean_rows() {
    for text in [
        "id,net_amount\nä,5\nb,\n",
        "\u{feff}id,net_amount\r\nä,5\r\nb,",
        "\n{\"id\": \"ä\", \"Net Amount\": \" 5 \"}\n{\"id\": \"b\"}",
        "id;net_amount\rä;5\rb;\r",
        "id,net_amount\nä,5,\nb,,\n",
        "id;net_amount\nä;5; ;\nb;;;\n",
        "net_amount,id\n5,ä,\n,b\n",
        "id,net_amount,,\nä,5\nb,,\n",
        "id,asset,net_amount\nä,XTS,5\nb,xts\n",
        "id,net_amount\nä,5\nb,\n\u{feff}ID,Net Amount\n",
        "\u{feff}\"id\",\"net_amount\"\nä,5\nb,\n\u{feff}\"id\",\"net_amount\"\n",
        "id,net_amount,memo\nä,5,12\" pipe\nb,,\"x\n\"\"y\"\"\"",
        "ID\tNet Amount\t\nä\t5\t\nb\t\t\n",
        "\"net_amount\" , id\n 5 ,\"ä\"\n,b\n,\n \n",
        "id,memo,net_amount\nä,\"x,y\",5\nb,,\nid,memo,net_amount\n",
        "\n{\"id\": \"\\u00e4\", \"net_amount\": 5}\r\n{\"id\": \"b\", \"net_amount\": null}",
    ] {
        assert_eq!(read_rows(text).unwrap(), ["2:ä/5", "3:b/"], "for {text:?}");
    }
    let utf16 = encode_utf16("\u{feff}id\tnet_amount\r\nä\t5\r\n");
    assert_eq!(read_rows(utf16).unwrap(), ["2:ä/5"]);
}

#[test]
fn line_numbers_count_titles_blank_lines_and_quoted_breaks() {
    let text = "sep=;\nPayroll, May\n\nid;memo\n\na;\"x\ny\"\n;\nb;\n";
    for line_break in ["\n", "\r\n", "\r"] {
        assert_eq!(read_rows(text.replace('\n', line_break)).unwrap(), ["6:a/", "9:b/"]);
    }
}

#[test]
fn line_above_the_header_is_a_title_unless_it_may_be_a_row() {
    let read_with_line = |line| {
        let text = format!("{line}\nid,net_amount,asset\na,5,1\n");
        read_rows_requiring(&["id", "net_amount", "asset"], text)
    };
    for title in [
        "Account,12345678",
        "Account,12345678,,",
        "Account,12345678,Savings",
        "Account,12345678,2027-01-31",
        "Payroll,May,2027",
        "2027",
        ",500,1",
        "Total,\"1,250,000\",,,",
        "\"1,250,000\",,,",
        "\"Period: May 1, 2027, to May 31, 2027\",,,,",
    ] {
        assert_eq!(read_with_line(title).unwrap(), ["3:a/5"], "for {title:?}");
    }
    let defective_rows = ["b,100,7,5000,XST", "b,100,7,5000,", "b;100;7;5000;XTS", ",8,\"5\",XTS"];
    for row in ["b,7,1", "b,7,xts", "b,$12.50,1", "b,7,1,surplus", "\"b,100,7,50,XTS\""]
        .into_iter()
        .chain(defective_rows)
        .chain(["b;7;1;Alice;May", "\"b,7,1\""])
    {
        let message = read_with_line(row).unwrap_err().to_string();
        assert!(message.starts_with("line 1: this row is above the header"), "{message}");
    }
}

#[test]
fn year_above_a_header_with_an_integer_id_is_a_title() {
    let read_header = |line: &str, delimiter: &str| {
        let columns = Columns {
            names: &["id", "asset", "floor"],
            required_names: &["id", "asset"],
            required_integer_name: Some("id"),
            kinds_without_integer: &[],
            ignored_names: Vec::new(),
            asset_codes: vec!["XTS".to_owned()],
        };
        let text = format!("{line}\n{}\n", ["id", "asset", "floor"].join(delimiter));
        RowReader::new(Cursor::new(text.into_bytes()), columns).is_ok()
    };
    for title in ["2027,Opening balances,", "2027,,", "2027,Balances,"] {
        assert!(read_header(title, ","), "for {title:?}");
    }
    assert!(read_header("Period: May 1, 2027, to May 31, 2027\t\t", "\t"));
    for row in
        ["7,XTS,", "7,XST,", "7,xst,", "7,USDT,", "7,,0", "7;XTS;", "7;XST;0", "20;1;false;false"]
    {
        assert!(!read_header(row, ","), "for {row:?}");
    }
}

/// readers-2.
#[test]
fn row_without_an_amount_above_the_header_is_no_title() {
    let read_with_line =
        |line| read_payment_rows(&format!("{line}\nid,kind,amount,asset,parent\na,void,,XTS,h\n"));
    for title in ["Refund,,,,", "Type,Refund,,,", "Currency,,,XTS,", "Refund, May, 2027"] {
        assert_eq!(read_with_line(title).unwrap(), ["3:a/"], "for {title:?}");
    }
    for row in [
        "cancel-1,void,,XTS,hold-1",
        "cancel,VOID,,xts,hotel",
        "cancel,void,,1,hotel",
        "cancel,void,,XST,hotel",
        "cancel,void,,,hotel",
        "cancel,viod,,XTS,hotel",
        "cancel,,,XTS,hotel",
        "XTS,hotel,capture,clearing",
        "cancel;void;;XTS;hotel",
        "\"cancel,void,,1,hotel\"",
    ] {
        let message = read_with_line(row).expect_err(row).to_string();
        assert!(message.starts_with("line 1: this row is above the header"), "{message}");
    }
}

/// readers-9.
#[test]
fn split_number_before_an_optional_last_amount_is_an_error() {
    for text in [
        "id,kind,asset,keep,max_amount,amount\na,sweep,XTS,50,500,,\n",
        "id,kind,asset,keep,max_amount,amount,,\na,sweep,XTS,50,500,,\n",
        "id,kind,asset,parent,code,amount\na,refund,XTS,p,1,500,\n",
        "id,kind,asset,parent,code,amount\na,Capture,XTS,p,1,500,\nb,,XTS,,7,20\n",
    ] {
        let rows = read_payment_rows(text).unwrap();
        assert!(rows[0].contains("remove thousands separators"), "{rows:?} for {text:?}");
    }
}

#[test]
fn rows_without_a_digit_are_read_like_any_other() {
    for text in [
        "id,kind,asset,parent,amount\na,void,XTS,h,,\nb,refund,XTS,p,,\n",
        "id;kind;amount;asset;parent\na;void;;XTS;h;;\nb;refund;;XTS;p;;\n",
        "id,kind,amount,asset,parent,memo\na,void,,XTS,h,amount\nb,refund,,XTS,asset,ID\n",
    ] {
        assert_eq!(read_payment_rows(text).unwrap(), ["2:a/", "3:b/"], "for {text:?}");
    }
}

#[test]
fn defective_row_names_its_cause() {
    for (bytes, expected) in [
        (&b"id,net_amount\na,1,000\n"[..], "2:row: has 3 fields"),
        (b"id,net_amount,memo\na,1,000,\n", "2:row: has 4 fields"),
        (b"id,memo,net_amount\na,flat, 5,\nb,x,6\n", "2:row: has 4 fields"),
        (b"id;memo;net_amount\na;5;\nb;x;6;\nc;y;7;\n", "2:row: has 2 fields"),
        (b"id,net_amount\n5\n", "2:row: has 1 fields"),
        (b"id,asset,net_amount\na,1\n", "2:row: has 2 fields"),
        (b"id,asset,memo\na,XTS\n", "2:row: has 2 fields"),
        (b"id,asset,net_amount\nXTS\n", "2:row: has 1 fields"),
        (b"id,net_amount,\na,1,000\n", "2:row: column 3 has a value but no header"),
        (b"id,net_amount,memo,,\na,1,250,\n", "2:row: may have a split number"),
        (b"id,net_amount,memo\na,1,250,\nb,5,x,,\nc,6,y,,\n", "2:row: may have a split number"),
        (b"id,net_amount\n\xe4,1\n", "2:id: is not UTF-8"),
        (b"{\"id\": 1, \"id\": 2}", "1:id: occurs twice"),
        (b"{\"id\": 1} {\"id\": 2}", "1:row: expected one JSON object per line"),
        (b"{\"id\": 1, \"amont\": 2}", "1:row: unknown column \"amont\""),
    ] {
        let rows = read_rows(bytes).unwrap();
        assert!(rows[0].starts_with(expected), "expected {expected}, got {rows:?}");
    }
}

#[test]
fn defective_file_names_its_cause() {
    let unclosed_quote = format!("id\n\"a\n{}", "b\n".repeat(MAX_ROW_BYTES));
    for (text, expected) in [
        ("", "line 1: the file is empty"),
        ("7,5\n8,5\n", "line 1: no header row"),
        ("7,5\nid,net_amount\n", "line 1: this row is above the header"),
        ("id,net_amont\n", "line 1: unknown column \"net_amont\""),
        ("id,ID\n", "line 1: the column \"ID\" occurs twice"),
        ("[{\"id\": 1}]", "line 1: the file is a JSON array"),
        ("// May\n{\"id\": 1}", "line 1: text precedes the first JSON object"),
        ("PK\x03\x04\0\0", "line 1: the file is not UTF-8 text"),
        ("id,net_amount\n\"a\",\"12", "line 2: a quote is unclosed"),
        ("id,memo\na,\"x\nb,\"y\nc,z\n", "line 2: a quote is unclosed"),
        ("id,net_amount\n7,5\nnet_amount,id\n5,8\n", "line 3: this header differs"),
        (&unclosed_quote, "line 2: the row exceeds"),
    ] {
        let message = read_rows(text).unwrap_err().to_string();
        assert!(message.starts_with(expected), "expected {expected}, got {message}");
    }
}

proptest! {
    #[test]
    fn arbitrary_bytes_give_at_most_one_row_per_line(
        prefix in prop::sample::select(&["", "id,net_amount\n", "{"][..]),
        bytes in prop::collection::vec(prop::sample::select(&b"\",;\r\n{}:\\1a \xff\0"[..]), 0..200),
    ) {
        let line_count = 1 + bytes.iter().filter(|byte| b"\r\n".contains(byte)).count();
        let rows = read_rows([prefix.as_bytes(), &bytes].concat()).unwrap_or_default();
        prop_assert!(rows.len() <= line_count);
    }
}
