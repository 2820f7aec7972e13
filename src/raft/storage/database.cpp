#include "raft/storage/database.hpp"

#include <fmt/core.h>
#include <sqlite3.h>

namespace ras {
namespace {

int check_result(sqlite3* connection, int result) {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) {
    return result;
  }
  const std::string message =
      fmt::format("SQLite error {}: {}", result, sqlite3_errmsg(connection));
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB) {
    throw CorruptDatabaseError(message);
  }
  throw std::runtime_error(message);
}

}  // namespace

Database::Database(const std::filesystem::path& path) : connection_(nullptr, sqlite3_close) {
  sqlite3* connection = nullptr;
  const int result = sqlite3_open(path.c_str(), &connection);
  connection_.reset(connection);
  check_result(connection, result);
}

void Database::disable_checkpoint_on_close() {
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
}

void Database::execute(const char* sql) {
  check_result(connection_.get(), sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr));
}

Statement::Statement(Database& database, const char* sql)
    : connection_(database.connection_.get()), statement_(nullptr, sqlite3_finalize) {
  sqlite3_stmt* statement = nullptr;
  check_result(connection_, sqlite3_prepare_v2(connection_, sql, -1, &statement, nullptr));
  statement_.reset(statement);
}

Statement& Statement::bind_integer(std::uint64_t value) {
  check_result(connection_, sqlite3_bind_int64(statement_.get(), ++bound_count_,
                                               static_cast<sqlite3_int64>(value)));
  return *this;
}

Statement& Statement::bind_blob(ByteView value) {
  check_result(connection_, sqlite3_bind_blob64(statement_.get(), ++bound_count_, value.data(),
                                                value.size(), SQLITE_STATIC));
  return *this;
}

bool Statement::fetch_row() {
  return check_result(connection_, sqlite3_step(statement_.get())) == SQLITE_ROW;
}

std::uint64_t Statement::get_integer(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_.get(), column));
}

ByteView Statement::get_blob(int column) const {
  const void* data = sqlite3_column_blob(statement_.get(), column);
  return {static_cast<const std::uint8_t*>(data),
          static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

}  // namespace ras
