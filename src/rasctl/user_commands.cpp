#include "provisioning/deployment_users.hpp"
#include "provisioning/file_writer.hpp"
#include "rasctl/command.hpp"

namespace ras::rasctl {
namespace {

struct UserArguments {
  std::string deployment;
  std::string name;
  std::string role;
};

User& get_user(UsersFile& file, const std::string& name) {
  const auto user = std::ranges::find(file.users, name, &User::name);
  if (user == file.users.end()) {
    throw InputError("user '{}' does not exist", name);
  }
  return *user;
}

void save_users(const Session& session, const UserArguments& arguments, const UsersFile& file,
                const std::optional<UserSecrets>& secrets = {}) {
  if (std::ranges::count(file.users, UserRole::engineer, &User::role) == 0) {
    throw InputError("'{}' is the last engineer", arguments.name);
  }
  save_deployment_users(arguments.deployment, file);
  sync_file_system(arguments.deployment);
  Json result{{"user", arguments.name}};
  if (secrets) {
    result.update({{"password", secrets->password}, {"token", secrets->token}});
  }
  session.print_result(result, [&](const Json&) {
    if (secrets) {
      fmt::print("Password: {}\nToken:    {}\nThey are not shown again.\n", secrets->password,
                 secrets->token);
    }
    fmt::print("Copy users.toml to each controller; it applies at once.\n");
  });
}

void list_users(Session& session, const UserArguments& arguments) {
  Json users = Json::array();
  TextTable table({"USER", "ROLE"});
  for (const User& user : load_deployment_users(arguments.deployment).users) {
    users.push_back({{"user", user.name}, {"role", to_string(user.role)}});
    table.add_row({user.name, to_string(user.role)});
  }
  session.print_result(users, [&](const Json&) { table.print(); });
}

void add_user(Session& session, const UserArguments& arguments) {
  check_user_name(arguments.name);
  UsersFile file = load_deployment_users(arguments.deployment);
  if (file.find_user(arguments.name) != nullptr) {
    throw InputError("user '{}' exists", arguments.name);
  }
  file.users.push_back({arguments.name, parse_user_role(arguments.role).value()});
  const UserSecrets secrets = reset_secrets(file.users.back());
  save_users(session, arguments, file, secrets);
}

void remove_user(Session& session, const UserArguments& arguments) {
  UsersFile file = load_deployment_users(arguments.deployment);
  file.users.erase(file.users.begin() + (&get_user(file, arguments.name) - file.users.data()));
  save_users(session, arguments, file);
}

void set_user_role(Session& session, const UserArguments& arguments) {
  UsersFile file = load_deployment_users(arguments.deployment);
  get_user(file, arguments.name).role = parse_user_role(arguments.role).value();
  save_users(session, arguments, file);
}

void reset_user(Session& session, const UserArguments& arguments) {
  UsersFile file = load_deployment_users(arguments.deployment);
  const UserSecrets secrets = reset_secrets(get_user(file, arguments.name));
  save_users(session, arguments, file, secrets);
}

}  // namespace

void add_user_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "user", "Manage the accounts in a deployment directory");
  const auto add_user_command = [&](const char* name, const char* description, auto run,
                                    bool has_role) {
    auto [command, arguments] = add_command(group, name, description, session, run);
    add_deployment_option(command, arguments.deployment);
    if (run != list_users) {
      command.add_option("name", arguments.name)->required();
    }
    if (has_role) {
      command.add_option("role", arguments.role)
          ->check(CLI::IsMember({"viewer", "operator", "engineer"}))
          ->required();
    }
  };
  add_user_command("list", "List the users", list_users, false);
  add_user_command("add", "Add a user, with a random password and token", add_user, true);
  add_user_command("set-role", "Change a user's role", set_user_role, true);
  add_user_command("reset", "Replace a user's password and token", reset_user, false);
  add_user_command("remove", "Remove a user", remove_user, false);
}

}  // namespace ras::rasctl
