#include "admin/rasctl/command.hpp"

#include <unistd.h>

#include <charconv>
#include <cmath>
#include <fstream>
#include <iostream>
#include <thread>

namespace ras::rasctl {
namespace {

/// Rewrites text in its canonical form. Returns the error message, which is empty for a number.
template <typename Number>
std::string normalize_decimal(std::string& text) {
  Number value{};
  const std::string_view digits = std::string_view(text).substr(text.starts_with('+') ? 1 : 0);
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc{} || end != digits.end() || !std::isfinite(value)) {
    return fmt::format("'{}' is not a decimal {}", text,
                       std::is_integral_v<Number> ? "integer from 0" : "number");
  }
  text = fmt::format("{}", value);
  return {};
}

}  // namespace

void add_value_checks(CLI::App& command) {
  for (CLI::Option* const option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("UINT")) {
      option->transform(CLI::Validator(normalize_decimal<std::uint64_t>, ""));
    } else if (type_name.starts_with("FLOAT")) {
      option->transform(CLI::Validator(normalize_decimal<double>, ""));
    } else if (type_name.starts_with("TEXT") && !option->check_lname("comment")) {
      option->check(
          [](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
    }
  }
  for (CLI::App* const subcommand : command.get_subcommands({})) {
    add_value_checks(*subcommand);
  }
}

Connection& Session::get_connection() {
  if (!connection_) {
    connection_.emplace(options);
  }
  return *connection_;
}

void Session::change_deployment(const std::function<void()>& write_files) {
  may_have_changed_deployment = true;
  try {
    write_files();
  } catch (const InputError&) {
    may_have_changed_deployment = false;
    throw;
  }
}

void Session::print_result(const Json& document,
                           const std::function<void(const Json&)>& print_text) const {
  if (options.is_json) {
    fmt::print("{}\n", document.dump());
  } else {
    print_text(document);
  }
}

ZoneId Session::resolve_zone(std::string_view text) {
  return NameIndex("zone", get_grid().zones).resolve_argument(text);
}

FeederId Session::resolve_feeder(std::string_view text) {
  return NameIndex::index_feeders(get_grid()).resolve_argument(text);
}

ContingencyId Session::resolve_contingency(std::string_view text) {
  return NameIndex("contingency", get_grid().contingencies).resolve_argument(text);
}

void add_command(CLI::App& parent, const std::string& name, const std::string& description,
                 Session& session, void (*run)(Session&)) {
  parent.add_subcommand(name, description)->callback([&session, run] { run(session); });
}

CLI::App& add_group(CLI::App& parent, const std::string& name, const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

void add_list_command(CLI::App& parent, const std::string& name, const std::string& description,
                      Session& session, void (*run)(Session&, const ListArguments&)) {
  auto [command, arguments] = add_command(parent, name, description, session, run);
  add_limit_option(command, arguments.limit);
}

void add_limit_option(CLI::App& command, std::size_t& limit) {
  command.add_option("--limit", limit, "The number of items, newest first")
      ->check(CLI::Range(1, 10'000'000))
      ->capture_default_str();
}

void add_deployment_option(CLI::App& command, std::string& deployment) {
  command.add_option("-d,--deployment", deployment, "The output directory of `rasctl init`")
      ->envname("RASCTL_DEPLOYMENT")
      ->required();
}

void add_comment_option(CLI::App& command, std::string& comment) {
  command.add_option("-m,--comment", comment, "The reason, which is stored with your name");
}

void add_output_option(CLI::App& command, std::string& output_file) {
  command.add_option("-o,--output", output_file, "The file to write; default: standard output");
}

Json poll_until(double timeout_s, const std::function<Json()>& fetch,
                const std::function<bool(const Json&)>& is_complete) {
  const auto deadline = read_monotonic_clock() + std::chrono::duration<double>(timeout_s);
  for (; read_monotonic_clock() < deadline; std::this_thread::sleep_for(200ms)) {
    try {
      if (Json document = fetch(); is_complete(document)) {
        return document;
      }
    } catch (const CommandError& error) {
      if (error.get_status() != ExitStatus::unavailable) {
        throw;
      }
    }
  }
  return fetch();
}

void confirm_action(bool is_confirmed, const std::string& question) {
  if (is_confirmed) {
    return;
  }
  if (::isatty(STDIN_FILENO) == 0) {
    throw InputError("give --yes to confirm: {}", question);
  }
  fmt::print(stderr, "{} Type yes: ", question);
  if (std::string answer; !std::getline(std::cin, answer) || answer != "yes") {
    throw CommandError(ExitStatus::failure, "cancelled");
  }
}

void write_output(const std::string& output_file, std::string_view text) {
  if (output_file.empty()) {
    fmt::print("{}", text);
  } else if (!(std::ofstream(output_file, std::ios::binary) << text << std::flush)) {
    throw InputError("{}: cannot write: {}", output_file, std::strerror(errno));
  }
}

}  // namespace ras::rasctl
