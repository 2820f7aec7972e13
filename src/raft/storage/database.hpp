#pragma once

#include <filesystem>
#include <memory>
#include <stdexcept>

#include "base/bytes.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace ras {

/// The file's content is wrong, so a retry cannot help.
class CorruptDatabaseError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Owns an SQLite connection. Failures throw CorruptDatabaseError or std::runtime_error.
class Database {
 public:
  explicit Database(const std::filesystem::path& path);

  void execute(const char* sql);
  /// Closing would otherwise merge the write-ahead log into the database, and delete it.
  void disable_checkpoint_on_close();

 private:
  friend class Statement;

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
};

class Statement {
 public:
  Statement(Database& database, const char* sql);

  /// Binds the next parameter. A blob must outlive the statement's execution.
  Statement& bind_integer(std::uint64_t value);
  Statement& bind_blob(ByteView value);
  /// Executes the statement up to its next row. Returns false when it has finished.
  bool fetch_row();

  std::uint64_t get_integer(int column) const;
  /// Valid until the next fetch_row.
  ByteView get_blob(int column) const;

 private:
  sqlite3* connection_;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
  int bound_count_ = 0;
};

}  // namespace ras
