// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

/// @dev The part of the OP Stack's DisputeGameFactory that the arbiter calls.
interface IDisputeGameFactory {
    function create(uint32 gameType, bytes32 rootClaim, bytes calldata extraData) external payable returns (address);
    function games(uint32 gameType, bytes32 rootClaim, bytes calldata extraData)
        external
        view
        returns (address game, uint64 timestamp);
}

/// @dev The part of the OP Stack's OptimismPortal2 that the arbiter calls.
interface IOptimismPortal {
    function disputeGameFactory() external view returns (IDisputeGameFactory);
    function paused() external view returns (bool);
    function respectedGameType() external view returns (uint32);
    function superchainConfig() external view returns (address);
}
