"""Writes and pays CSV payment files."""

import csv
import datetime

TODAY = datetime.datetime.now(datetime.UTC).date()


def write_list(path, list_id, table, date=TODAY):
    path.write_text(f"list,{list_id}\ndate,{date}\n{table}")


def pay_file(network, path, exit_code, *options, key_path=None):
    arguments = ["transfer", "--file", path, *options]
    return network.run_command(*arguments, key_path=key_path, exit_code=exit_code)


def read_results(path):
    with open(f"{path}.results.csv", encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def list_results(path):
    return [(row["status"], row["code"]) for row in read_results(path)]
