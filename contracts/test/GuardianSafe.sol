// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {ISafe} from "../src/CurrentOpStack.sol";

/// @title A test double of a Safe with one page of modules, in which any sender stands for the owners.
contract GuardianSafe is ISafe {
    address private constant LIST_HEAD = address(1);

    address[] private _modules;

    error UnknownModule();

    /// @dev A Safe without a fallback handler answers any unknown call with success and no data.
    fallback() external {} // solhint-disable-line no-empty-blocks, payable-fallback

    function execute(address target, bytes calldata data) external {
        Address.functionCall(target, data);
    }

    function setModules(address[] calldata modules) external {
        _modules = modules;
    }

    function execTransactionFromModuleReturnData(address target, bytes calldata data)
        external
        returns (bool, bytes memory)
    {
        for (uint256 i = 0; i < _modules.length; ++i) {
            // solhint-disable-next-line avoid-low-level-calls
            if (_modules[i] == msg.sender) return target.call(data);
        }
        revert UnknownModule();
    }

    function getModulesPaginated(address start, uint256 pageSize) external view returns (address[] memory, address) {
        require(start == LIST_HEAD && pageSize >= _modules.length, UnknownModule());
        return (_modules, LIST_HEAD);
    }
}
