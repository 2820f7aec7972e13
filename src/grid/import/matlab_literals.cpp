#include "grid/import/matlab_literals.hpp"

#include <algorithm>
#include <utility>

#include "base/errors.hpp"

namespace ras {
namespace {

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
constexpr std::string_view blanks = " \t\r\f";
constexpr std::string_view word_delimiters = " \t\r\f\n%;,=[]{}'\"";

struct Token {
  enum class Kind : std::uint8_t { word, string, symbol, end };

  Kind kind = Kind::end;
  std::string text;
  std::size_t line = 0;

  /// Whether the token is one of the symbols; a line break is the symbol '\n'.
  bool is_any_of(std::string_view symbols) const {
    return kind == Kind::symbol && symbols.find(text[0]) != std::string_view::npos;
  }
  bool ends_statement() const { return kind == Kind::end || is_any_of(";,\n"); }
};

class Lexer {
 public:
  Lexer(std::string_view text, std::string_view source_name)
      : rest_(text), source_name_(source_name) {
    if (rest_.starts_with(byte_order_mark)) {
      rest_.remove_prefix(byte_order_mark.size());
    }
  }

  Token read_token() {
    skip_ignored_text();
    if (rest_.empty()) {
      return {Token::Kind::end, "", line_};
    }
    if (rest_[0] == '\'' || rest_[0] == '"') {
      return read_string();
    }
    const std::size_t length = rest_.find_first_of(word_delimiters);
    if (length == 0) {
      const std::size_t line = rest_[0] == '\n' ? line_++ : line_;
      return {Token::Kind::symbol, std::string(take(1)), line};
    }
    const std::string_view word = rest_.substr(0, length);
    return {Token::Kind::word, std::string(take(std::min(word.size(), word.find("...")))), line_};
  }

  [[noreturn]] void fail(std::size_t line, std::string_view message) const {
    throw InputError("{}:{}: {}", source_name_, line, message);
  }

 private:
  std::string_view take(std::size_t length) {
    const std::string_view taken = rest_.substr(0, length);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  /// Returns the rest of the line without trailing blanks, and leaves its line break.
  std::string_view take_line() {
    const std::string_view line = take(rest_.find('\n'));
    return line.substr(0, line.find_last_not_of(blanks) + 1);
  }

  void skip_line_break() {
    take(1);
    ++line_;
    take(rest_.find_first_not_of(blanks));
  }

  void skip_ignored_text() {
    take(rest_.find_first_not_of(blanks));
    while (rest_.starts_with("...")) {
      take_line();
      skip_line_break();
    }
    if (rest_.starts_with('%') && take_line() == "%{") {
      const std::size_t first_line = line_;
      for (int depth = 1; depth > 0;) {
        if (rest_.empty()) {
          fail(first_line, "the block comment has no closing %}");
        }
        skip_line_break();
        const std::string_view line = take_line();
        depth += static_cast<int>(line == "%{") - static_cast<int>(line == "%}");
      }
    }
  }

  /// A doubled quote stands for one.
  Token read_string() {
    const char quote = rest_[0];
    Token token{Token::Kind::string, "", line_};
    while (true) {
      take(1);
      token.text += take(rest_.find_first_of(std::string{quote, '\n'}));
      if (!take(1).starts_with(quote)) {
        fail(line_, "a quote is not closed on its line; a transposed matrix is not supported");
      }
      if (!rest_.starts_with(quote)) {
        return token;
      }
      token.text += quote;
    }
  }

  std::string_view rest_;
  std::string_view source_name_;
  std::size_t line_ = 1;
};

[[noreturn]] void refuse_code(const Lexer& lexer, const Token& token) {
  lexer.fail(token.line,
             fmt::format("'{:.40}' is not part of a literal assigned to a field of the case. Code, "
                         "such as a conversion of units, is not executed, so the values cannot be "
                         "used: load the case in MATPOWER and write it again with savecase",
                         token.text));
}

MatlabLiteral read_array(Lexer& lexer, const Token& opening) {
  const std::string_view closing = opening.is_any_of("[") ? "]" : "}";
  MatlabLiteral literal{opening.line, {}};
  bool is_row_open = false;
  for (Token token = lexer.read_token(); !token.is_any_of(closing); token = lexer.read_token()) {
    if (token.kind == Token::Kind::end || token.is_any_of("=[]{}")) {
      lexer.fail(opening.line,
                 fmt::format("the array has no closing {} before line {}", closing, token.line));
    }
    if (token.kind == Token::Kind::symbol) {
      is_row_open = is_row_open && token.is_any_of(",");
      continue;
    }
    if (!std::exchange(is_row_open, true)) {
      literal.rows.push_back({token.line, {}});
    }
    literal.rows.back().cells.push_back(std::move(token.text));
  }
  return literal;
}

MatlabLiteral read_assigned_literal(Lexer& lexer, const Token& target) {
  if (!lexer.read_token().is_any_of("=")) {
    refuse_code(lexer, target);
  }
  const Token first = lexer.read_token();
  if (!first.is_any_of("[{") && first.kind != Token::Kind::word &&
      first.kind != Token::Kind::string) {
    lexer.fail(first.line, fmt::format("{:.40} has no value", target.text));
  }
  MatlabLiteral literal = first.is_any_of("[{")
                              ? read_array(lexer, first)
                              : MatlabLiteral{first.line, {{first.line, {first.text}}}};
  if (const Token last = lexer.read_token(); !last.ends_statement()) {
    refuse_code(lexer, last);
  }
  return literal;
}

/// Reads the rest of "function NAME = ..." and returns NAME.
std::string read_result_name(Lexer& lexer) {
  Token result = lexer.read_token();
  if (result.kind != Token::Kind::word) {
    lexer.fail(result.line, "the function must return one struct, as in case format version 2");
  }
  for (Token token = result; !token.ends_statement();) {
    token = lexer.read_token();
  }
  return std::move(result.text);
}

}  // namespace

MatlabFields parse_matlab_fields(std::string_view text, std::string_view source_name) {
  Lexer lexer(text, source_name);
  if (text.find('\0') != std::string_view::npos) {
    lexer.fail(1, "the file contains NUL bytes: save it as a MATPOWER .m file in UTF-8");
  }
  if (text.find('\r') != std::string_view::npos && text.find('\n') == std::string_view::npos) {
    lexer.fail(1, "lines end in CR alone: save the file with LF or CRLF line endings");
  }
  MatlabFields fields;
  std::string prefix = "mpc.";
  for (Token token = lexer.read_token(); token.kind != Token::Kind::end;
       token = lexer.read_token()) {
    if (token.ends_statement() || token.text == "end" || token.text == "return") {
      continue;
    }
    if (token.text == "function") {
      prefix = read_result_name(lexer) + ".";
    } else if (token.text.starts_with(prefix) && token.text.find('(') == std::string::npos) {
      fields[token.text.substr(prefix.size())] = read_assigned_literal(lexer, token);
    } else {
      refuse_code(lexer, token);
    }
  }
  return fields;
}

}  // namespace ras
