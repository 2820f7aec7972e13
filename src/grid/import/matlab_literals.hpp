#pragma once

// The subset of MATLAB that a data file needs: literals assigned to the fields of one struct.

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace ras {

struct MatlabRow {
  std::size_t line = 0;
  /// Numbers as written, and strings without their quotes.
  std::vector<std::string> cells;
};

/// A scalar, a string, a matrix or a cell array.
struct MatlabLiteral {
  std::size_t line = 0;
  std::vector<MatlabRow> rows;
};

using MatlabFields = std::map<std::string, MatlabLiteral, std::less<>>;

/// Throws InputError, naming source_name and the line, for any other statement: code may change
/// the values, so none of them can be trusted.
MatlabFields parse_matlab_fields(std::string_view text, std::string_view source_name);

}  // namespace ras
