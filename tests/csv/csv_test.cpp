#include "base/csv/csv_rows.hpp"
#include "base/csv/csv_writer.hpp"
#include "tests/support/input_errors.hpp"

namespace ras {
namespace {

const std::vector<CsvColumn> columns = {{"feeder", "name"}, {"load_mw"}, {"protected"}};

using Row = std::tuple<std::string, double, bool>;

std::vector<Row> read_rows(std::string_view text) {
  const CsvTable table(text, "a.csv", columns);
  std::vector<Row> rows;
  for (const CsvRow& row : table.get_rows()) {
    rows.emplace_back(table.get_text(row, "feeder"), table.get_number(row, "load_mw", -1e4, 1e4),
                      table.get_flag(row, "protected"));
  }
  return rows;
}

TEST(CsvTable, ReadsWhatSpreadsheetsSave) {
  const std::vector<Row> expected = {{"Mill", 1.5, true}, {"Dock", -2.125, false}};
  for (const std::string_view text : {
           "feeder,load_mw,protected\nMill,1.5,yes\nDock,-2.125,no",
           "\xEF\xBB\xBF\"Name\";\"Load (MW)\";\"Protected\"\r\nMill;1,5;X\r\nDock;-2,125;\r\n",
           "sep=;\rfeeder;load_mw;protected\rMill;1.50;TRUE\rDock;-2.125;FALSE\r",
           "Register, 2027\n\nPROTECTED\tfeeder\tNotes\tload mw\n\t\t\t\n1\t Mill \tx\t+1.5\n"
           "0\tDock\t\"two\nlines\"\t-2125e-3\n\n",
           ",feeder,load_mw,protected,,\n,Mill,\"1,5\",y,,\n,feeder,load_mw,protected\n"
           ",Dock\xC2\xA0,\"-2,125\"\n,,,,\n",
       }) {
    EXPECT_EQ(read_rows(text), expected) << text;
  }
}

TEST(CsvTable, SkipsATitleWithQuotationMarks) {
  for (const std::string title : {"Feeders \"Winter 2027\"\n\n",
                                  "\"Winter\" feeders\r\n19\" rack\r\n", "Feeders\n\"Winter\n"}) {
    EXPECT_EQ(read_rows(title + "feeder;load_mw\n\"Mill; A\";2"),
              (std::vector<Row>{{"Mill; A", 2, false}}));
    EXPECT_THAT([&] { read_rows(title + "feeder,load_mw\nMill,1\nDo\"ck,2"); },
                throws_input_error("a.csv:5: a quotation mark is unbalanced"));
  }
  EXPECT_THAT([] { read_rows("Title\n\"feeder,load_mw\nMill,1"); },
              throws_input_error("a quotation mark on line 2"));
}

TEST(CsvTable, SkipsATitleWhoseLabelsAreColumnNames) {
  for (const std::string header : {"feeder,load_mw", "Feeder:,Load (MW):,Note:"}) {
    EXPECT_EQ(read_rows("Feeder:,All,Load (MW):,0 to 50\n" + header + "\nMill,2"),
              (std::vector<Row>{{"Mill", 2, false}}));
  }
}

TEST(CsvTable, SkipsATitleWhoseLabelsHaveNoValues) {
  for (const std::string title :
       {"Feeder:,,Load (MW):,", "Feeder:,,Load (MW):,,Protected:,", "Feeder:,All,Load (MW):,"}) {
    EXPECT_EQ(read_rows(title + "\nfeeder,load_mw\nMill,2"), (std::vector<Row>{{"Mill", 2, false}}))
        << title;
  }
}

TEST(CsvTable, SkipsATitleOfSeveralCells) {
  for (const std::string title :
       {"Register,2027", "Exported,2027-01-09,10:00", "Page,1,of 2", "Rows:,1,1"}) {
    EXPECT_EQ(read_rows(title + "\nfeeder,load_mw,protected\nMill,2,no"),
              (std::vector<Row>{{"Mill", 2, false}}))
        << title;
  }
}

TEST(CsvTable, RefusesAMalformedHeaderThatIsRepeatedOnALaterPage) {
  for (const std::string header :
       {"feeder\";load_mw", "\"feeder;load_mw", "feeder;\"load_mw", R"("feeder";Load [MW]")"}) {
    EXPECT_THAT([&] { read_rows("19\" rack\n" + header + "\nMill;1\nfeeder;load_mw\nDock;2"); },
                throws_input_error("a.csv:2: a quotation mark is unbalanced"))
        << header;
  }
}

TEST(CsvTable, NamesTheLineAndTheCause) {
  const std::vector<std::pair<std::string_view, std::string>> cases = {
      {"", "a.csv: no row is a header"},
      {"feeder,load_mw\n", "a.csv:1: there are no rows"},
      {"feeder,protected\nMill,no", "a.csv:1: the header has no column load_mw"},
      {"feeder,name,load_mw\nA,B,1", "both 'feeder' and 'name'"},
      {"feeder,load_mw\r\n\"A\r\nB\",1\r\n\r\nMill,x", "a.csv:5: load_mw is 'x'"},
      {"feeder,load_mw\nMill,nan", "a.csv:2: load_mw is 'nan'"},
      {"feeder,load_mw\nMill,", "a.csv:2: load_mw is empty"},
      {"feeder,load_mw\nMill,1,5", "a.csv:2: the row has 3 cells"},
      {"feeder;load_mw\nMill;1.400", "a.csv:2: load_mw is '1.400', which is ambiguous"},
      {"feeder\tload_mw\nMill\t1.400", "a.csv:2: load_mw is '1.400', which is ambiguous"},
      {"feeder;load_mw\nMill;1,234", "a.csv:2: load_mw is '1,234', which is ambiguous"},
      {"feeder;load_mw\nMill;1.234\nDock;2,5", "a.csv:2: load_mw is '1.234', which is ambiguous"},
      {"feeder,load_mw\nMill,1\n\"Dock,2\nQuay,3", "a.csv:3: a quotation mark is unbalanced"},
      {"feeder,load_mw,protected\nMill,1,maybe", "protected is 'maybe', but must be yes or no"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { read_rows(test_case.first); }, throws_input_error(test_case.second));
  }
}

TEST(CsvText, ConvertsOnlyFromTheGivenEncoding) {
  EXPECT_EQ(decode_text("M\xFChle", "WINDOWS-1252", "a.csv"), "Mühle");
  EXPECT_THAT([] { decode_text("feeder\nM\xFChle", "UTF-8", "a.csv"); },
              throws_input_error("a.csv:2: the text is not UTF-8"));
}

TEST(CsvWriter, KeepsFormulasAsTextAndReadsThemBack) {
  CsvWriter writer({"feeder", "load_mw"});
  const std::vector<Row> rows = {{"=1+1", -2.5, false}, {"'@a", 1, false}, {"a;\"b\"", 0, false}};
  for (const auto& [name, load_mw, is_protected] : rows) {
    writer.add_text(name).add_number(load_mw).end_row();
  }
  EXPECT_EQ(writer.get_text(),
            "\xEF\xBB\xBF"
            "feeder,load_mw\r\n'=1+1,-2.5\r\n''@a,1\r\n\"a;\"\"b\"\"\",0\r\n");
  EXPECT_EQ(read_rows(writer.get_text()), rows);
}

}  // namespace
}  // namespace ras
